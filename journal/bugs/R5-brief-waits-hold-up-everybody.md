# R5. Handlers that block for a few milliseconds hold up everybody

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** Behind 50,000 handlers that each wait 2 ms, an unrelated monitor did not fire in 5 s, while the cores were idle.

**Cause.** The watchdog detached a parked worker only if it saw it in the same task twice. And it forgot a find as soon as that had ended, so brief waits never added up to suspects.

**Fix.** A worker loses its seat the first time that it is seen blocked, and such a find counts for 200 ms even if it has ended.
Two things keep a chance meeting at a lock from putting all turns on threads of their own. Only tasks of the find's own class are suspected (`Suspects`), and ended finds are forgotten if seven in eight of the last suspects were quick.

**Test.** `BlockingCrowdsTest#besideACrowdThatBlocksForTwoMilliseconds`. `IsolationTest#aShortageOfCoresIsNotMistakenForSpinners` guards the other side.

**What failed on the way.** Nothing.

**Cost.** A worker that is seen parked at a lock is replaced, where it used to get another millisecond. Not measured. Waits are found by sampling, so a class in which very few turns block still makes those waits on a seat, for up to a millisecond each.

**Review.** The stress run of [R1](R1-busy-processes-starve-mail-from-outside.md) had handlers that meet at one lock, so that workers are often seen parked. The JVM never had more than 45 threads.
On 2 cores, 1,500 such jobs got through 23,000 and 25,000 turns in 6 s, against 33,000 and 31,000 with the old scheduler. That is two runs each, and we did not find the cause.
