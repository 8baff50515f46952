# W1671. A signal is late in a one-way cut, beside crashes

**Found by** `BenchTest#everyKindOfEventMayOverlap`, in one run of the suite at `32a2b48c`. The machine's host took up to a quarter of its cores in those minutes.

**How it showed.** Two live stretches ended over 5 s after a post that they had missed, and one was followed up. The cut began at 16.01 s, and the post was accepted beyond it at 16.09. The client's node stalled for 546 ms without a core, and ended its stream at 19.2. The client was told at 21.16, 5.07 s after the post, with a planned crash as the reason. It got the post at 22.5. Nothing was lost.

**Why it is open.** It is not traced. If the client's forwarder crashed at 19.66 with the suspension in its mailbox, the session's grace of 1.5 s gives that very time: 3 s of silence and that grace leave only half a second for a stall. But the suspension after 2.25 s of silence should have come first. If it was the session that crashed, no suspension was on its way at all, which would be worse. The room had probably just moved off a draining node.

**Test.** That test, now and then. No story has a cut, a move and a forwarder's crash in this order.
