# Checking the fixes from outside

After about 100 bugs had been fixed, we ran an outside checker that shares no code with the project. It runs an application on real nodes, each in its own JVM, injects faults, records what the application
sends and gets back, and judges that against the promises. It ran unchanged, with no rule excused. We also repeated one run of `bin/verify faults` that had failed before.

## Every run
Faults began for 100 s, but for 90 s in seed 5105, 80 s in 5108 and 120 s in 3205. The light load is the checker's for 3 cores, and the default its load for 8. Other work ran on the machine's other cores.

| Commit | Seed | Options | Cores | Busy: median, most | Faults | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `bab8763b` | 5101 | 5 nodes, light, all faults | 8 | 29%, 84% | 11 | Passed, 564,840 cases |
| `bab8763b` | 5102 | 5 nodes, light, only planned events | 8 | 32%, 84% | 11 | Passed, 627,669 cases |
| `bab8763b` | 5103 | 5 nodes, default, all faults | 8 | 52%, 89% | 8 | Passed, 1,853,600 cases |
| `bab8763b` | 5104 | 5 nodes, default, only planned events | 8 | 57%, 91% | 12 | Passed, 2,041,269 cases |
| `bab8763b` | 3205 | `bin/verify faults --nodes 7` | 8 | Nodes starved for 93% of their time | 8 | **Failed** three checks: late subscribers, two late writes, and a node without a name. It recovered after every storm |
| `1cf6a554` | 5105 | 5 nodes, default, only planned events | 4 | 92%, 98% | 7 | **Failed**: two kept processes ran nowhere for 6 s. 2,309,865 cases |
| `1a22e72b` | 5106 | 7 nodes, light, all faults | 8 | 29%, 92% | 9 | Passed, 555,251 cases |
| `92305bea` | 5108 | 6 nodes, default, all faults | 8 | 53%, 93% | 8 | Passed, 1,169,015 cases |

The default load did not saturate 8 cores this time, so seed 5105 was given 4 on purpose.

## What it shows
- No run lost an acknowledged write, lost a message without a signal, or gave a name two holders.
- [O1](bugs/O1-a-senders-end-is-reported-as-no-connection.md) did not show in 5,099 cases. It used to fail 13 runs of 17.
- [O2](bugs/O2-a-passivation-loses-messages-that-are-being-decoded.md) did not show in 986 messages with a slow constructor. It used to lose 4 of 634.
- [O3](bugs/O3-a-slow-machine-takes-minutes-to-catch-up.md): seed 3205 was first whole after 48 s, where it took 106 s, and recovered from its storms in 3, 73 and 31 s. The old figure is from another day, and we ran no control.
- [O4](bugs/O4-deadlines-are-missed-on-saturated-cores.md) remains: both runs on saturated cores missed deadlines. [O5](bugs/O5-a-relay-chases-a-topic-that-keeps-moving.md) is new, and was fixed later.

## What it does not show
The runs were short. The checker drew 22 of its 35 kinds of fault. It did not draw a replaced machine, an old or corrupt disk, two empty disks, a kill of all nodes but in a restore, a silent death, a quick restart, a crash loop,
a long pause, packet loss, a flapping cut between sides, or an even or uneven split. Seed 3205 had an old disk, a kill of all nodes and an uneven cut. None of those runs had the changes after `92305bea`.

## After the last fix
These ran on the code of `b6d330cc`; only tests and documents have changed since. No checker was changed, and no rule excused. All passed.

| Check | Seeds | Options | Cores |
| --- | --- | --- | --- |
| The outside checker | 5111 | 5 nodes, light, 90 s, only replaced machines: three of them. 541,569 cases | 8, beside the test suite |
| | 5112 | 7 nodes, light, 100 s: an old disk, two empty ones, a kill of all, a silent death, a crash loop, a long pause and two splits. 314,841 cases | 8, beside the test suite |
| The chat's outside checker | 111, 112, 113 | 70 s each, 343,043 deliveries in all | 4 |
| `bin/verify faults` | 6101, 6102, 6103 | 5 nodes, 70 s each | 14 |
| `bin/verify sim` | 50 from 61000000, and 180 from 62000000 | All 22 scenarios: 5,060 runs | 10, 32 |

A corrupt disk was never drawn, and `bin/plant` was run only for some of its bugs. The runs on saturated cores were not repeated.

## The chat's checker, earlier
Seeds 103, 104 and 105 passed at `6722c277`, and 107 at `97fdb52b`. While the fixes were being made, seeds 3 and 10 failed. Both met a forged offset beyond 2^63, which was answered with an error where the protocol promises a gap,
and seed 10 a hole in the first fix of [W8](bugs/W8-a-cut-off-node-never-answers-a-sign-in.md). Those are mended. Seed 10 also showed that two of the checker's rules contradict each other: one demands that a cut-off node closes a connection
that it cannot sign in, and the other allows a close only from a node that is down. A copy that allows that close in a cut passes the record. No later run needed it.

## Tests and checks that became looser
A separate model review read each. The bugs' pages name the other changed tests, which were judged to be as strict.
- Two planted bugs were missed by 20 seeds once new messages had shifted the seeds, and now get more: `topic-frame-begins-epoch` 120, and `topic-unchecked-predecessor` 60. The first was as rare before, and has since gone back to 20.
- `EvolutionTest` demands unchanged bytes after a new field only of elements and keys, and `UnknownPartsTest` compares after defaults are filled in. Both follow the format of [C8](bugs/C8-a-changed-type-gives-a-wrong-value.md).
- `ReturningTest` pauses for 1 ms between the bursts that set it up. Without that, 20 of 200 seeds were rightly refused, also before the fixes.
- The last cut of the scenario `replaced-zone` lasts 8 s beyond a replacement, since the scenario used to start a successor too late.
- The new `LateRepairTest` waited 14 s for a repair that takes 13.2 to 14.4 s. It now waits 15 s, and demands more.
