# N33. Offers to many slow processes of another node fill its budget

**Found by** a model review of processes and names, on real nodes, with no fault.

**How it showed.** One thread offered 8 KB messages to 100 slow processes on another node, whose budget was 256 MiB. 265 MiB were accepted, and 21 to 26 of the receivers died of `MAILBOX_OVERFLOW`.

**Cause.** Each receiver's credit could be an eighth of the node's budget, whatever had been granted for the others. A sender heard that the node was tight only when it had spent half of that.

**Fix.** Each answer about room also carries the sender's share of what is left of half the node's budget, and `Credits` counts all offers to that node against it. A node that has none left grants 1 KiB at most, and only for a mailbox that is nearly empty.

**Test.** `OffersDoNotOverflowTest#ifTheyAreForManySlowProcessesOfAnotherNode`, which failed without the fix. The review's run now accepts 139 MiB, and nobody dies.

**What failed on the way.** Nothing.

**Cost.** One more field in that frame. Offers ask for room more often as a node fills, and on a tight node even an idle receiver gets only 1 KiB or one offer for each round trip. Not measured.
