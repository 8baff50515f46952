# Running the tests side by side

## The problem

At `54a85b3e`, `mvn verify` took 38 minutes on 32 cores. Modules ran in turn, and in four of them so did the classes. It stopped at the first
module that failed, and it once failed for 4,033 ms against a limit of 4,000. The aim was 12 minutes, with nothing dropped, shrunk or retried.

## The options

| Option | What speaks for and against it |
| --- | --- |
| Surefire's forks, with `mvn -T` | Not built. The modules form a chain, so their tests still run in turn, and forks can have no cores of their own |
| More of JUnit's threads | Not built. `BusyNodeTest` had already failed beside the simulator and passed alone, and the engine's carriers are one pool for a whole JVM |
| One queue, and a JVM, cores and a network for each class | Built. It costs about a second and a cold compiler for each of 449 JVMs |
| The same, with the simulator's seeds in the others' spare time | Chosen |

The queue is longest first. A class that needs 12 cores would starve behind those that need one, so it reserves its turn, and others pass it only
if they are expected to end before then (EASY backfilling).

## What was measured

**No figure here is from a quiet machine.** The one whole run shared its 32 cores with a serial run and with other builds, at a load of 110 to 170,
and had almost no recorded times to order its queue by. It took 92 s to build and 1,305 s to test, and used 280 core-minutes of CPU.

| Core-minutes held | |
| --- | --- |
| `SimulateTest`'s 3,520 seeds, on 12 cores | 247, for about 100 of CPU |
| All else | 408 |
| All else, taking each class's time in the serial run where that is less | 324 |
| What 32 cores have in 12 minutes, less a minute to build | 350 |

So cores of their own for everything do not fit. That was the wrong guess: the plan had allowed 100 to 130 minutes of tests on two cores, but a
class with real nodes needs 4 to 14, and mostly waits. Tidewire's classes used 1.05 cores on average and `node`'s 1.2. The seeds have no
limit in real time, so they now run on all cores under `SCHED_IDLE`. By itself that takes about 100 core-minutes, or three minutes, out of the queue.
The expected total is 11 to 12 minutes. On eight cores, `FaultRunTest`, `RollingRestartTest`, `SocketsTest`, `TwoFaultsTest` and `DeathDrillTest`
passed with the seeds running beneath them.

Giving the waiting classes one core was rejected: the engine would have one worker, and its races would go untested.

## What would have become weaker in silence

- **Sizes.** Seven classes sized themselves by `availableProcessors()`. They now ask `Suite.cores()`. `RealCluster` and `LocalRun` give their nodes
  less on fewer than 4 and 8 cores, so their tests declare at least that. Tests whose size is a multiple of the carriers, such as `IsolationTest`, rightly follow their own cores.
- **The audit's excuse.** The benchmark excuses refusals if a node's cores were 75% busy in calm, with anybody's work. Seeds in spare time would have
  made that always true. They run at nice 19, which the kernel books apart, and the audit no longer counts that column.
  Fewer cores for a node still bring the excuse nearer: a node of `BenchTest` has two, where it had up to ten that it shared with five other classes.
  On two quiet cores a node, `steady` (three runs) and `scattered` were not above capacity. `RollingRestartTest` was, on shared cores, as it was in the serial run.
- **A wait whose result was ignored.** `SharesOfTimeTest` waited 20 s and then compared the time with 3 s. Against a looser limit, work that never
  ended would have passed, so it now asserts that the wait succeeded.

The ids of the tests, the number of cases of each and the skipped ones were compared with a serial run of `54a85b3e`, and were the same: 2,814 cases in 446 classes, of which 39 were skipped.

## The limits on wall-clock time

Those at full size hold unchanged in `bin/verify deadlines`. In the suite the same tests run with ten times each limit. Dropping the limits
there would have let a hang wait for ever, and the quadratic cost behind `OverflowTest`, which took minutes, would have gone unseen. Counting
operations instead was not tried.

## The failures

`RollingRestartTest` failed in the whole run, on four cores that other work had taken: its nodes got 0.4 cores each and took 38 s to set up, against
7 s. The benchmark pins each node to an even share, so on four cores each had a single one. It now has eight. It failed in the serial run beside it too, as did two
cases of `BenchTest`.

`LocalClusterTest` once got an answer from a node that it had paused, on two shared cores. `Jvm.pause` returned as soon as `kill` had. But the kernel
hands SIGSTOP to one thread, and the others run on until that one gets a core. It now waits until a thread has stopped. That cause is inferred:
14 runs of the old code beside three busy loops did not show the failure again.

## At 3,450 cases

Runs of `.ci/run` in a fresh clone on 32 cores had taken 748, 715 and 740 s, against the aim of 720. These were tried.

| Attempt | Result |
| --- | --- |
| Huge pages for the simulator's JVM; also the parallel collector with a large young generation | 64 seeds of `zones` took 351 and 330 core-seconds, against 327 |
| A profile of all scenarios | It is flat. The compiler has 28% of a short sweep, and no method over 4% |
| Testing each module as soon as it is built, since the build's chain of modules uses three cores for 80 s | Kept. The tests in real time held 331 core-minutes, 24 more than before, and ended after 644 s. But the build took 174 s at its low priority, and the simulator's seeds began only then and ended at 770 s |
| Those seeds in four JVMs, in the belief that one starved thread held up the rest | Taken back. The machine was 97% busy, the tests in real time held 365 core-minutes, and the run took 812 s. Two tests in real time failed. Other work ran beside it for four minutes, so this is no clean figure |

So the suite is now bound by CPU and not by its order. To gain more, it would have to run fewer seeds or start fewer cold JVMs.

`TopicsScenarioTest` once failed at idle priority under a load of 235. Its scenario calls `offer` outside any process, which sleeps in real time, and the
simulator takes a sleeper that is not woken for 15 s for a blocked step. That was left as it is.
