# W1671. A signal is late in a one-way cut, beside crashes

**Found by** `BenchTest#everyKindOfEventMayOverlap`, in one run of the suite at `32a2b48c`. The machine's host took up to a quarter of its cores in those minutes.

**How it showed.** Two live stretches ended over 5 s after a post that they had missed, and one was followed up. The cut began at 16.01 s, and the post was accepted beyond it at 16.09. The client's node stalled for 546 ms without a core, and ended its stream at 19.2. The client was told at 21.16, 5.07 s after the post, with a planned crash as the reason. It got the post at 22.5. Nothing was lost.

**Cause.** The run's logs could not prove it, but this gives that very time. A durable room's suspension waits up to 3.5 s for its next owner. A forwarder that crashes then takes it along, and its sessions begin a grace of 1.5 s afresh.

**Fix.** A session gives its forwarder no grace while a node has lately fallen silent, or its own node is behind. A grace that begins before the cut is noticed, at 3 s, ends by 4.5.

**Test.** `GraceTest#itDoesNotWaitBesideANodeThatHasFallenSilent`. The run itself never repeated.

**Cost.** For 40 s after a silent death, a forwarder's crash interrupts its clients.
