# D46. `status` is well before a fifth node has seats, so two stops halt the chat

**Found by** a model review of the chat, on real nodes.

**How it showed.** One of five nodes was drained and started again, and `status` showed five members and no problem. Two others were stopped 1.5 s later, and 18 of 20 rooms were down until they were back, and then had a gap. After a wait of 4 s none was.

**Cause.** Among four nodes a group has three seats. It gains two more, one at a time, after a fifth node has joined. `status` did not count seats.

**Fix.** It is a problem if a group has fewer than five seats while five members answer that are neither leaving, declared down nor unconfirmed. The leader can give seats to just those, so the problem ends by itself. Seats that move only for balance are no problem.

**Test.** `FifthNodeTest` failed without the fix.

**What failed on the way.** A sentence in the guide came first, and left `status` as it was.

**Cost.** After a fifth node has joined, `status` exits with 3 for a few seconds more.
