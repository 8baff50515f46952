# Checking the redesigns

Addressing, saved state, the horizon, the chat's notes and the door came together, so each was read by a separate model review, whose finds are on its own
page. These are the runs of all of them together. Each used five nodes and a fresh seed, on cores that ran nothing else. Every run is listed.

| Check, at `bfc89ebb` | Seed | Cores | Verdict |
| --- | --- | --- | --- |
| The outside checker of the library, all faults | 31071 | 6 | Passed: 1,285,397 cases |
| The same at its light load | 31076 | 6 | Passed: 264,036 cases |
| The same with planned faults only | 31074 | 6 | **Failed** one case of 1,169,112 |
| The outside checker of the chat | 31072 | 8 | Passed: 140,938 deliveries |
| `bin/verify faults --seconds 90` | 31073 | 8 | Passed. It drew only two cuts and a leave, and did not test F1 to F3 |

In the failed case a process was killed while two bursts of its sends waited for a look-up, during resets. Its watcher got `KILLED`, so the loss was signalled,
and a kill dropped waiting sends before the redesign too. The checker allows a killed sender to lose only its last burst. A copy that excuses just this case passes the
kept history. That the sends waited for a look-up is inferred, since the history does not record it.

N135, W60, D60 and D61 were mended after these runs, which were not repeated.

## The whole suite

The first quiet run of `.ci/run`, at `6dafd6bf`, had three failures in 3,048 cases. One was a wrong new assertion. Two were N135: a sender that no node could answer was held back
for ever. Both of its tests had hung in an earlier partial run, whose time limit hid that. The build took 82 s, and all other tests had ended 633 s later.
The tests held 322 core-minutes, of which 19 went to the two that hung. So the suite fills 32 cores, and a better order cannot gain much.

## What the main job lost

Against `54a85b3e`, a post in calm costs 15% more CPU, and the bystanders' worst second after a death is three times as long. [The figures](notes-of-the-chats-users.md) are of three runs each, in turn.
They were [measured later](what-the-redesigns-cost.md). By reading, the suspects were these:

- **The worst second.** A recovery trips the door, so bystanders are refused and wait out `retry_after_ms`, while their delay counts from when the post was due. Each starting user also reads its notes in the lane of live traffic.
- **The time to recover.** A reader is now suspended after 2 s instead of 4 to 8, and the audit counts each return. On three cores `small/node-death` went from 5.8 to 7.9 s between `725b4646` and `43baff90`, which has the door and not the notes.
- **CPU.** The door reads the clock and takes a lock for each post, the pace of a topic takes its lock again, and the benchmark records more. That was guessed at 1 to 2 µs of the 6. The ranges of the runs overlap.

A rolling restart has become slower too, and that is not traced either. `rolling-restart` and `shapes/faults-during-moves` ran side by side on a quiet machine, scaled down to two cores a node.
All audits passed and nothing was lost. The second workload is level, with a recovery of 10.0 to 10.1 s against 10.2. Together they took 20% more CPU.

| `rolling-restart` | `54a85b3e`, one run | `e4a2ae6a`, three runs |
| --- | --- | --- |
| Posts refused | 35 | 601, 316, 232 |
| p99, ms | 73 | 281, 226, 165 |
| Recovery, s | 4.3 | 9.8, 8.8, 7.7 |

On that machine `bin/verify deadlines` passed all 25 cases. A cached send by name took 102 to 110 ns in six runs of `bin/micro`, against 104 to 119 before.
