# N37. One offer each to many busy processes fills their node

**Found by** a tester of the fix of [N33](N33-offers-to-many-processes-fill-a-node.md), on real nodes with no fault.

**How it showed.** 3,000 processes were each in a long handler, with an empty mailbox. One thread offered each one message of 128 KB. 375 MiB were accepted against a budget of 256, and 1,030 processes died of `MAILBOX_OVERFLOW`, whether they were local or remote.

**Cause.** Past half the budget, only mailboxes over 1 KiB refused offers, so that idle processes stay in reach. An empty one took an offer of any weight, however full its node was.

**Fix.** Past three quarters of the budget, every offer of 1 KiB or more is refused. Each answer about room tells another node whether that is so (`Credits`).

**What is left.** An offer to a name whose holder is not cached is accepted before anything is known of that node, and is then delivered like a send. One such offer to each of many names can still fill it.
A cure would keep the message in its lobby while the holder's node is nearly full. That would also hold up plain sends by name, and has not been tried.

**Test.** `OffersDoNotOverflowTest#ifEachOfManyBusyProcessesGetsOne`, local and remote. Both failed without the fix. In the tester's runs on real nodes nobody dies any more. `#norIfItIsOfferedToANameThatIsNotCached` shows what is left, and is expected to fail.

**What failed on the way.** Nothing.

**Cost.** One more field in the frame about room. A nearly full node refuses heavy offers even for idle processes, and a remote offer takes up to three round trips to learn that. Not measured.
