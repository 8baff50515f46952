# Putting checks back

After 0.1.0, some checks excused more than they once had, and some tests passed only by their seed. A model that had made none of those changes read each, and either put it back or found the old form wrong. A second model read most of its changes of existing tests, and asked for the limit on each seed below.

## Tests that passed by their seed

Each ran with the seed of every `Simulation` shifted.

| Test | Failed | Cause | Now |
| --- | --- | --- | --- |
| `SteadyStoriesTest#norDoesItOnDisksThatAreHalfAsFast` | 8 seeds of 60 | [D3180](bugs/D3180-a-new-index-of-expiry-silences-a-slow-disk.md) | The test is unchanged. All 60 pass |
| `SteadyStoriesTest#whenAllSeatsAreBehindCommitsAreNotSentToAllFive` | 4 of 12 | Mostly D3180. Also, a commit takes 3.0 requests, and 0.2 more for each time that one seat is silent and rightly replaced | It demands under 3.33 of twelve seeds together and under 4 of each, for 3.4 of one |
| The rest of `SteadyStoriesTest` | 0 of 8 | | Unchanged |
| `SlowStoreTest` | 0 of 16 | Mended earlier | Unchanged |
| `WaitingInLineTest` | 1 of 16, in `unlessThatMemberHoldsNoName` | A stream ended under the crowd, as in [C430](bugs/C430-a-window-never-grows-to-a-peer-that-became-far.md) | That case passes 24 seeds of 24 since C430's second fix. But that fix's own test, `aBurstToAPeerThatHasBecomeFarEndsNoStream`, then failed 7 of 24. In the one that was traced, the window took 4 s to grow to the backlog, and the stream ended |

## The benchmark's audit and the fault run

| Check | Verdict |
| --- | --- |
| A yielded node's rooms | **The old form was wrong:** it took each room to stay on its first node, and a yield moves rooms. The present one is still looser than a ledger of moves would be, so the report now says so under `checks_not_made`. Such signals are still timed, and their posts audited |
| `NAME_LOST` in a second fault ([R2125](bugs/R2125-a-second-fault-is-timed-from-the-first.md)) | **The old form was wrong,** and the hole that was feared does not exist, by reading. A user's forwarder and its sessions have no names, so the only source of that reason is a room's living owner (`Upstream`) |
| `Live` at a sign-in | **Put back** with [T2300](bugs/T2300-live-is-told-at-a-late-relays-head.md). It may lack no post that was accepted before the sign-in began |
| Full cores | **Narrowed.** Cores that were full before the first event excused the whole run, also minutes in which they were half idle. The excuse now ends 10 s after the last full second (`FiguresTest`). The share that full cores may refuse still has no bound: it depends on a capacity that the run does not know |
| Clients inside the nodes | **Not put back.** Only `--sockets` has them outside. A node that is killed beside a degraded one can still have clients opened twice |
| Reading back | **Put back.** `bench` reads every room after a durable run with a fault (`ReadingTest`). On separate machines that is still a step for the operator |
| Starvation in `bin/verify faults` | **Put back.** A run in which only that explains a lost stream or name is not judged, and exits with 3. `FaultRunTest` is then skipped, with that reason. To demand no signal for one of several bridges is right, since the two nodes may be using another |
| `workloads/small/sick-machine.json` | **Put back** to its first load. See [L931](bugs/L931-sign-ins-are-slow-after-lost-packets.md) |

## Tests that were replaced or eased

| Test | Verdict |
| --- | --- |
| `TwoFaultsTest` | **The old form was wrong.** It demanded a signal of a room that had come back unnoticed. The post has the same 5 s, and a room that cannot return must still be signalled |
| The marked tests of N831, W663, N930 and D610 | **Put back** earlier. N831 is mended, and each of the others had a marked test when this was read |
| `StoreCrashTest` | **Put back.** Each scan is compared with what was committed, also after each power cut, and a fifth of the changes are merges |
| `SealingTest` | **Put back.** It draws rivals' promises and floors, and `AcceptorTest` runs those and late commits against a model, between seals and restarts. To compare bytes was wrong, since runs may be cut anywhere |
| `HeadTableTest`, `JournalTest` | **As strict.** Each pins a size of the design exactly, and that size was doubled |
| `GroupCommitTest` | **Put back.** It assumes that the streams leave their beat for a sender that waits for each answer, which nothing tested. `PacerTest` now does, and fails without that rule |
| `LateErasureTest` | **Put back.** Its hook's wait followed the limit, so it would have missed any growth. It now pins the 7 s |
| `ArchitectureTest` | **As strict as it was.** The three classes and the rest were one package, within which it allowed any cycle. They are now two layers with none |
| `TimingTest`'s sum | **The old form was wrong.** The wait for a silent seat and the end of its stream run side by side, as `SteadyStoriesTest#commitsWaitOnlyOnceForAZoneThatFallsSilent` shows |
| `ClerkTest` | **Put back,** with 2,000 users |
| `ArrearsModel` | **Put back,** with a client that has only positions |
| The soak | **Not put back.** With `KEEP_POSTS=0` its `hook` crashes rooms, by reading. Nothing in it crashes or holds up a durable room |

## Tests that fail on shared cores

Only the first was changed.

| Test | What is known |
| --- | --- |
| `seedsReplayExactlyInAnotherJvm` | **Mended.** It ran all scenarios as one test, and the runner takes a JVM in which no test ends for ten minutes for hung. Its threads showed it at work. `SeedsReplayTest` has a test for each scenario, with the same seeds |
| `FaultRunTest` | It failed again at a load of 200, with nodes starved for 88% of their time: 15 writes took over 5 s, and the two that were read 5.1 and 5.2 s. That is [O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md) |
| `BusyNodeTest` on four cores | Its crowd takes the cores of the two nodes that are to watch it, as [R11](bugs/R11-a-busy-crowd-holds-up-idle-processes.md) infers. It needs eight |
| `BenchTest#everyKindOfEventMayOverlap`, `RollingRestartTest` | One cause of each is mended: [W1671](bugs/W1671-a-signal-is-late-in-a-one-way-cut.md) and [R2120](bugs/R2120-a-drain-ends-before-a-returned-node-serves.md). The first failed again at a load of 200, where one JVM took two minutes to start. The rest is not traced |
| `IsolationTest`, `CrowdOfOffersTest`, `SlowCrowdTest`, `JoinInACutTest`, `PostInAPauseTest` | Not traced |

## The planted bugs

**There is still no run of all.** At `6a2201a89`, five of the 234 no longer applied. After refitting, all compiled. Two more were refitted later.

| Their catcher | Ran, and were caught | Did not run |
| --- | --- | --- |
| A test | 83 | 0 |
| The simulator | 31, those with the fewest seeds | 105 |
| Only `bin/verify faults` | 0 | 15 |

Each ran with `--simulator`, so none ran on real nodes. Most ran at `6a2201a89`, and the simulator's after D3180's fix.

`rights-cut-off-node-keeps-clients` was missed at first. Since W2494 the gateway also closes such a client, so the plant had planted no bug. It now removes both ways, and is caught.
