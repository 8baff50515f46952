# N43. A move drops the messages of a sender that was turned away

**Found by** a model review of processes and names, on real nodes with no fault.

**How it showed.** A kept process needed 15 to 20 s to finish its work, and was moved together with one that sent to it every 2 ms. Of 20 other senders, 3 to 8 lost messages, although the process ended with `Kept.MOVED`.

**Cause.** A process that is finishing lets all senders in before they have waited 7 s. In between, each hurry lets in only those that are finishing too, and the other nodes must ask again.
A node that was doing so missed the admission of all, and its messages expired before the next.

**Fix.** When a holder that is leaving turns messages away, their 10 s begin anew (`SendBuffer.onLeavingHolderServed`).

**Test.** `HurriedMoveTest`, whose three cases failed without the fix. In the review's run on real nodes, all 2,000 messages are now handled.

**What failed on the way.** Nothing.

**Cost.** A message can wait for as long as its receiver takes to finish, and 10 s more, or since [N57](N57-a-call-that-was-turned-away-fails-late.md) 4.5 s more.
