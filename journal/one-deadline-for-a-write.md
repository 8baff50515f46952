# One deadline for a write

**The problem.** The documents gave a write 5 s, and one took 28 s. It could wait for 20 s behind this node's other writes, then 5 s to observe, then 5 s to be delivered.
Writes that had waited for 20 s were refused as `OVERLOADED`, even if the only thing ahead of them was one stuck write to the same register. No check timed a write.

**What we did.** A write's deadline runs from the call that makes it. At the deadline the caller is told the truth about wherever the write is: `Refused` if it has no delta yet,
and then it never gets one, or `Unknown` with the delta to retry. Three details needed thought.

- **A queue with deadlines can collapse.** If writes start with 10 ms left, all of them cost work and none is acknowledged. So a write that has not started after 4 s is refused, and
  a delivery that has started keeps its place in the window for at least 2 s, even after its caller has been told.
- **An observation may take 3 s, not 5.** A `set` may go ahead without an answer from the homes, and must have time left to do so.
- **A removal of a million elements takes 14 s**, in parts of 4,096. Failing it after 5 s would make `clear().join()` useless on a large set, so each part has its own deadline.

At first a delivery went on for its own 5 s after the caller had been told `Unknown`. That is allowed, but it kept the next write waiting for longer, and a story that heals
a cut as soon as it hears `Unknown` found the write completed. Deliveries now end at the deadline too.

**The price.** A burst that needs more than 4 s to start is now partly refused as `OVERLOADED`, where it used to wait for up to 20 s. `retrying` takes care of that.
Since [O7](bugs/O7-a-short-stall-makes-a-write-late.md), a write must start within 3.5 s, and gives up after 4.25 s.

**The simulator's first check of the deadline could not fail.** It excused a node that had been paused, and its test for that was true of every node once any time had passed.
We noticed only because the planted bug survived 100 seeds. The check is mended, and every write of the `state` scenarios now has it too.
