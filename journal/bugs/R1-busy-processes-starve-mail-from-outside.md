# R1. Processes that always have work starve the network, the timers and kills

**Found by** the search for bugs at `fd9fed19`, in processes and supervisors.

**How it showed.** Beside 80 jobs that feed themselves, or 80 receivers that are behind, the monitor of a killed process did not fire in 5 s.

**Cause.** A worker took 2 tasks from outside for every 16 of its own, however long those were. Fan-outs and recovery had like rules, each counted in tasks.

**Fix.** One rule, `Shares`, replaces the three. A seat serves one source for 50 µs, or for one task if that is longer, and then turns to the waiting source that has had the least time for its weight.
Its own queue weighs 4, arrivals 1, fan-outs 1, and signals and recovery as much as all of those that have tasks. A source saves up nothing while it is empty.
A worker with an empty queue still takes a dozen arrivals at a time.

**Test.** `FairTurnsTest`, on real threads, and `SharesTest` for the arithmetic.

**What failed on the way.** Nothing. We did not take a first idea, which moved more arrivals into the worker's queue: they would have waited there for a whole round of long turns.

**Cost.** A look at the clock after each task. A ring of 100,000 processes on 4 cores passed 21 and 32 million messages a second before, and 29 and 31 after, on a busy machine.
Within one source, tasks still wait in order. So thousands of processes with turns of milliseconds make each round of a worker's own queue take seconds.

**Review.** A stress run on 1, 2 and 4 cores mixed all three classes with fan-outs, calls, sleeps, spins and a contended lock. In 3.3 million messages and 5,400 rounds no wake-up was lost, order held, and no handlers overlapped.
Beside 1,500 busy jobs, monitors fired within 0.22 s. A call took up to 2.5 s on 2 cores. Where we timed each call, only the first was that slow, which waits behind the jobs' own starts: 1.8 s, and 1.7 s with the old code.

**At full size.** The chat was measured only with the other fixes, so this one's share is not known. In three runs each, in turn, `steady` at 800,000 took 2.25 to 2.33 cores a node at `bab8763b`, against 2.17 and 2.20 at `fd9fed19` (and 2.48 in an overloaded run).
Its p99 stayed near 4 ms, but that of signing in rose from about 2 ms to 4.6, and that of replays from 1.8 ms to 15 or 20. `node-death` recovered in 5.1 to 5.5 s, against 5.2 to 5.3.
See [the runs](../past-benchmark-runs.md).
