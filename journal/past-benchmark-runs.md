# Past runs of the benchmark

These are the runs up to `9cbbb447`. Today's figures are in [the manual](../docs/performance.md).

Troupe runs with supervision, names, TLS and durable state on, answers every post and checks every delivery. The
[peers](../benchmarks/peers/README.md) do none of that. Unless said otherwise: 3 nodes of 4 cores and 4 GiB of heap on one
32-core Xeon virtual machine, systems in turn, while the other cores were busy. Raw reports are in
[benchmarks/reports](../benchmarks/reports). For 12 to 120 machines, see [scale](runs-on-many-machines.md).

## Single runs shortly before `9cbbb447`

`zone-loss` recovered in 15.6 s and failed its audit. `stadium` took 25.9 s and passed. At `9197ae43`, `partition` without `--durable` took 6.2 s from the heal, and failed. That was first given as 36 s, which is `recovery_s` and includes the 30 s of the cut.

## What the fixes cost
These runs were on a 32-core EPYC virtual machine that ran nothing else. **All later sections are older** than the fixes of [the journal's bugs](../journal/bugs/README.md).
`fd9fed19` is before the fixes, `bab8763b` has most of them, and `b6d330cc` also has what their reviews led to. The first two ran in turn; the third ran later, alone. Every run is listed, in order.

**Signing in takes two to three times as long, and a replay about ten times.** The p99 and the recovery from one death changed little. CPU rose by some 5%, and perhaps by more at `b6d330cc`, which had no control. We have not traced which fix costs what.

| `steady --cpus 0-11 --rate 800000` | `fd9fed19` | `bab8763b` | `b6d330cc` |
| --- | --- | --- | --- |
| verdict | passes; **fails**, 629,206 posts refused; **fails**, 2 overflows | passes; **fails**, 6 overflows; **fails**, 3 overflows | **fails**, 6 overflows and 5,091 failed posts; passes; passes |
| p99, ms | 3.7, 5,997, 4.0 | 3.8, 4.0, 4.4 | 4.1, 4.7, 4.3 |
| cores a node | 2.17, 2.48, 2.20 | 2.26, 2.25, 2.33 | 2.33, 2.53, 2.48 |
| sign-in p99, ms | 1.4, 12.9, 2.2 | 4.6, 4.5, 4.9 | 4.4, 5.0, 5.8 |
| replay p99, ms | 1.8, 1.7, 1.8 | 15, 20, 20 | 16, 16, 21 |

The failures since the fixes were all in the warm-up ([L2](../journal/bugs/L2-a-user-that-catches-up-overflows-its-sessions.md)).

| `node-death --cpus 0-23`: all passed, with nothing lost | `fd9fed19` | `bab8763b` |
| --- | --- | --- |
| recovery, s | 5.27, 5.20, 5.23 | 5.44, 5.50, 5.12 |
| last signal, s | 3.21, 3.27, 3.25 | 3.25, 3.27, 3.22 |
| p99, ms | 92, 88, 93 | 94, 114, 86 |
| bystanders' p99, ms | 46, 45, 47 | 63, 52, 41 |
| missed | 3, 10, 20 | 1, 4, 62 |
| calm: cores a node | 1.01, 0.97, 1.00 | 0.98, 1.08, 1.05 |
| calm: sign-in p99, ms | 1.9, 1.8, 1.9 | 3.3, 3.1, 3.1 |

At `b6d330cc`, **five of ten runs of the harder faults failed their audit**. None lost, repeated or reordered a delivery, or took a healthy node for down.

| workload | cores a node | verdict | missed | failed | last signal, s | recovery, s |
| --- | --- | --- | --- | --- | --- | --- |
| `partition` | 4 | passes | 30,544 | 125,990 | 3.9 | 9.8 after the heal; replicas agreed after 2.2 |
| | | passes | 30,880 | 125,859 | 3.7 | 9.9; 1.8 |
| | | **fails**: 90 retried posts | 29,777 | 129,764 | 4.0 | 11.9; 2.2 |
| `shapes/faults-during-moves` | 4 | passes | 45,145 | 204 | 3.2 | 10.8 |
| | | **fails**: 3 signals of `MOVED` | 41,809 | 61 | 3.3 | 10.2 |
| `two-deaths` | 4 | **fails**: one `INVALID_POSITION` | 6,640 | 0 | 3.5 | 8.9 |
| | | passes | 6,746 | 5 | 3.4 | 9.7 |
| | | passes | 6,527 | 101 | 3.6 | 10.2 |
| `zone-loss` | 3 | **fails**: 4,137 retried posts, 26,183 slow sign-ins, 8 unconfirmed joins or leaves, 11 incomplete lists of members | 78 | 13,835 | 4.1 | 18.6 |
| | | **fails**: 5,431 retried and 6 failed posts, 13 unconfirmed joins or leaves, 22 incomplete lists, and two more violations that we did not keep | 66 | 19,626 | 4.1 | 19.8 |

The verdicts count only what no event explains. The incomplete lists are [L8](../journal/bugs/L8-a-list-of-members-lacks-someone-during-a-long-recovery.md), and the `INVALID_POSITION` is [L9](../journal/bugs/L9-an-invalid-position-after-two-deaths.md).
At `fd9fed19`, on another machine, recovery took 7.3 to 12.9 s after the heal in `partition`, 11.2 and 13.8 s in `two-deaths`, and 20.6 and 25.2 s in `zone-loss`.

### The second fixes
`83554cf6` and `1cc6ff05` ran in turn on such a machine. The second has about half of the fixes that [the reviews' finds](../journal/trying-to-break-the-system.md) led to. **The ranges of the two overlap in every figure**, though recovery may be 0.6 s slower. No run lost a delivery.

| | | `83554cf6` | `1cc6ff05` |
| --- | --- | --- | --- |
| `steady --cpus 0-11 --rate 800000` | verdict | **fails**, 14 overflows; passes; **fails**, 2 overflows | **fails**, 338 retried posts; passes; passes |
| | p99, ms | 4.9, 5.2, 4.4 | 4.5, 4.5, 4.2 |
| | cores a node | 2.45, 2.52, 2.44 | 2.45, 2.51, 2.36 |
| | sign-in p99, ms | 5.2, 7.4, 4.4 | 4.7, 4.7, 5.2 |
| | replay p99, ms | 18, 22, 19 | 14, 18, 19 |
| `two-deaths --cpus 0-23`: all passed | recovery, s | 9.6, 10.1, 10.3 | 11.1, 10.8, 9.5 |
| | last signal, s | 3.6, 3.6, 3.5 | 3.6, 3.4, 3.6 |
| | missed | 6,526, 6,707, 6,528 | 6,661, 6,663, 6,775 |
| | failed | 15, 131, 32 | 233, 139, 45 |

The first run of each waited for the host's cores for 78 to 101 s in all, and the others for under 3 s.

### The third fixes
`8194a745` and `0f1d2ba7` ran in turn on such a machine. The second, a step towards `823ce348` that is not in the history, has the fixes that [the next bug hunt's finds](../journal/trying-to-break-it-again.md) led to. **All twelve runs passed**, with nothing lost and no overflow.
The ranges overlap, but for the p99 of `steady`, where they only touch, and for what was missed. What the fixes cost in availability is on each bug's page.

| | | `8194a745` | `0f1d2ba7` |
| --- | --- | --- | --- |
| `steady --cpus 0-11 --rate 800000` | p99, ms | 4.2, 4.3, 4.1 | 4.4, 5.2, 4.3 |
| | cores a node | 2.32, 2.41, 2.35 | 2.35, 2.61, 2.42 |
| | sign-in p99, ms | 5.3, 4.5, 4.4 | 4.4, 6.4, 4.1 |
| | replay p99, ms | 17, 20, 18 | 19, 20, 19 |
| `node-death --cpus 0-23` | recovery, s | 5.8, 6.0, 6.0 | 5.9, 6.1, 6.1 |
| | last signal, s | 3.26, 3.29, 3.25 | 3.34, 3.22, 3.23 |
| | p99, ms | 140, 185, 170 | 183, 145, 143 |
| | missed | 4, 6, 9 | 0, 0, 0 |

At `fd9fed19`, on another day, recovery from that death took 5.2 to 5.3 s and the p99 was about 90 ms.

### All the fixes together
`fd9fed19` and `823ce348` ran in turn on such a machine. The second lacks only the fixes of [the last check](../journal/an-earlier-last-check.md). No run lost, repeated or reordered a delivery. Power loss and separate machines were not tried on this code.
**Recovery from one death takes about 0.8 s longer, and on nodes of 2 cores up to twice as long.** One workload that had passed failed, and [passes again](#the-fourth-bug-hunts-fixes).

| | | `fd9fed19` | `823ce348` |
| --- | --- | --- | --- |
| `steady --cpus 0-11 --rate 800000` | verdict | passes; **fails**; passes | passes; **fails**; passes |
| | p99, ms | 3.8, 13,697, 4.1 | 4.0, 14,680, 4.3 |
| | failed posts | 0, 2.1 million, 0 | 0, 2.8 million, 0 |
| | overflows | 0, 57, 0 | 0, 0, 0 |
| | cores a node | 2.07, 3.93, 2.24 | 2.22, 3.87, 2.33 |
| | sign-in p99, ms | 2.4, 2,638, 1.6 | 4.2, 4,391, 4.1 |
| | replay p99, ms | 1.4, 14,811, 1.6 | 17, 13,894, 14 |
| `node-death --cpus 0-23`: all passed | recovery, s | 5.06, 6.76, 5.20 | 6.04, 5.90, 5.99 |
| | last signal, s | 3.22, 3.31, 3.28 | 3.23, 3.24, 3.28 |
| | p99, ms | 75, 283, 88 | 169, 144, 134 |
| | missed | 21, 17, 0 | 1, 1, 5 |
| `tight --cpus 0-15`: one run, passed | recovery from its three faults, s | 13.3, 9.4, 20.3 | 25.9, 21.9, 28.5 |
| | failed posts | 12,009 | 50,736 |
| `shapes/busy-room-of-large-posts --cpus 0-15` | verdict | all pass | **all fail**: 161, 141 and 169 retried posts ([L14](../journal/bugs/L14-a-slow-client-that-recovers-misses-posts-and-crowds-its-room.md)) |
| | missed, with a gap | 0, 0, 0 | 18,305, 42,568, 188,273 |
| | overflows | 16, 25, 26 | 0, 0, 0 |

L14 has been fixed since. Its page has the later runs, on fewer cores.

Both failures of `steady` were above capacity, and the audit named four sign-ins of over 5 s. The old code's second runs waited 386 s for the host's cores. The new code's waited 33 s, less than a run that passed, so its failure is [O4](../journal/bugs/O4-deadlines-are-missed-on-saturated-cores.md) and not excused.

The other workloads ran once at `823ce348`. These passed: `quick-restart`, `rolling-restart`, `churn-and-moves` (recovery 14.8 s), `slow-receivers`, `tidewire`, `stadium`, `shapes/after-a-cut`, `sockets/node-death`, `sockets/rolling-restart` and `machines/30-on-one`.
Three **failed**, each beside another workload on other cores: `shapes/busy-room-of-large-posts` as above; `tight`, with 157 signals that took over 5 s and a recovery of 44 s; and `shapes/surge`, with 364,143 retried posts.
Run in that way, `fd9fed19` fails `surge` too, but accepts a fifth more posts. `shapes/hot-room` was not run.

At `94b311c9`, which lacks only the fix of R17, **four of 17 runs of the harder faults failed their audit**. None lost, repeated or reordered a delivery, or took a healthy node for down.

| workload | cores a node | verdict | missed | failed | last signal, s | recovery, s |
| --- | --- | --- | --- | --- | --- | --- |
| `partition` | 4 | **fails**: one signal of `NEW_EPOCH` | 26,631 | 127,087 | 4.0 | 10.6 after the heal; replicas agreed after 2.2 |
| | | passes | 26,155 | 124,954 | 3.7 | 9.4; 2.0 |
| | | passes | 31,945 | 125,237 | 3.8 | 9.5; 2.1 |
| `shapes/faults-during-moves` | 4 | passes | 42,601 | 216 | 3.3 | 10.7 |
| | | passes | 42,162 | 109 | 3.4 | 10.7 |
| | | passes | 41,388 | 92 | 3.2 | 10.3 |
| `two-deaths` | 4 | passes | 6,746 | 7 | 3.4 | 9.6 |
| | | passes | 6,483 | 0 | 3.5 | 8.9 |
| | | passes | 6,589 | 2 | 3.4 | 10.5 |
| `zone-loss` | 3 | **fails**: 1,922 retried posts, 9,226 slow sign-ins, 5 unconfirmed joins or leaves, 4 signals of `NO_CONNECTION` | 148 | 7,278 | 4.2 | 17.4 |
| | | **fails**: 2,044 retried posts, 7,804 slow sign-ins, 7 unconfirmed joins or leaves, 2 incomplete lists of members | 25 | 6,073 | 3.9 | 16.2 |
| | | **fails**: 2,365 retried posts, 6,212 slow sign-ins, 4 unconfirmed joins or leaves, 4 incomplete lists of members | 79 | 7,132 | 4.0 | 17.5 |
| `sockets/partition` | default | passes | 1,221 | 5,376 | 3.2 | 2.9 after the heal; replicas agreed after 1.7 |
| | | passes | 1,178 | 5,370 | 3.3 | 2.7; 1.0 |
| | | passes | 1,202 | 5,311 | 3.2 | 2.6; 1.3 |
| `node-death` | 4 | passes | 0 | 0 | 3.3 | 5.8 |
| | | passes | 1 | 0 | 3.3 | 5.7 |

`zone-loss` is [L3](../journal/bugs/L3-a-recovery-takes-longer-than-ten-seconds.md). Its incomplete lists said that they were. The `NEW_EPOCH` in `partition` came to a client that was signing in, 10.2 s after the heal, in a run whose recovery took 10.6 s. So it is probably L3 too, but its ledgers were not kept.
That client had never had a position in the room. The audit excuses a late gap only for a client that was live before, and any other for 10 s after the heal. A made-up ledger of a client that hears of a room during the cut, and gets a true gap 10.2 s after the heal, draws the same complaint; at 9.8 s it draws none.

### The fourth bug hunt's fixes
These ran on such a machine too. No run lost, repeated or reordered a delivery, and every run is listed. `21f7d2bd` had a fix of [W5](../journal/bugs/W5-left-is-told-for-an-unconfirmed-leave.md) that `bb33c46c` undid, because of these runs.
The host was busy during the first two rounds at `21f7d2bd`, and only the first workload had a control. `steady` was not run again.

| workload | commit | verdict | missed | failed | recovery, s |
| --- | --- | --- | --- | --- | --- |
| `shapes/busy-room-of-large-posts` | `584bc4bc` | all three **fail** | 96,802; 5,770; 75 | 1,712; 2,993; 4,154 | 7.0; 5.3; 5.5 |
| | `c6885ed3` | all three pass | 175; 0; 55 | 4,336; 3,228; 4,162 | 5.7; 5.4; 6.0 |
| `node-death` | `21f7d2bd` | all three pass | 0; 4; 0 | 0 | 6.3; 5.8; 6.2 |
| `shapes/faults-during-moves` | `21f7d2bd` | both pass | 42,536; 40,976 | 157; 198 | 10.9; 10.8 |
| `two-deaths` | `21f7d2bd` | both **fail**: about 660 unconfirmed joins or leaves | 6,812; 6,480 | 27; 8 | 12.2; 9.6 |
| | `bb33c46c` | passes | 6,633 | 147 | 11.4 |
| `partition` | `21f7d2bd` | all three **fail**: about 50 members taken to have left; in two also retried posts and `NEW_EPOCH` | 28,904; 31,937; 33,294 | 124,781; 130,533; 129,690 | 9.8; 11.2; 12.0 after the heal |
| | `bb33c46c` | **fails**: 65 retried posts, 3 signals of `NEW_EPOCH` | 28,247 | 128,399 | 11.5 after the heal |
| `sockets/partition` | `21f7d2bd` | both **fail**: 3 and 1 members taken to have left | 1,192; 879 | 5,305; 5,444 | 2.9; 3.0 after the heal |
| `zone-loss` | `21f7d2bd` | both **fail** | 112; 140 | 36,605; 66,799 | 23.6; 27.4 |
| | `bb33c46c` | **fails**: 3,690 retried posts, 33,307 slow sign-ins, 15 incomplete lists, 6 unconfirmed joins or leaves, one `NO_CONNECTION` | 104 | 14,069 | 18.7 |

The single runs at `bb33c46c` recovered 1 to 2 s later than those at `94b311c9`, and `zone-loss` had four times as many slow sign-ins. Whether the code or the host did that is not known.

### The fifth bug hunt's fixes
`584bc4bc` and `c104f6f0` ran in turn on such a machine, and every run is listed. None lost, repeated or reordered a delivery. [Later fixes](../journal/the-fifth-bug-hunt.md) to names, groups and fingerprints were not measured, and `zone-loss`, `node-death`, `shapes/faults-during-moves` and `sockets/partition` were not run again.

| workload | commit | verdict | missed | failed | |
| --- | --- | --- | --- | --- | --- |
| `partition --cpus 0-27` | `584bc4bc` | both **fail**: 156 retried posts; late signals | 32,390; 36,100 | 129,846; 193,798 | recovery 42.0 and 55.4 s from the start of the cut |
| | `c104f6f0` | both pass | 29,520; 30,819 | 124,442; 123,633 | 39.6 and 39.4 s |
| `steady --cpus 0-11` | `584bc4bc` | passes | 0 | 0 | p99 1.7 ms |
| | `c104f6f0` | passes | 0 | 0 | p99 1.7 ms |
| `two-deaths --cpus 0-23` | `c104f6f0` | passes | 6,605 | 0 | recovery 9.0 s |
| `shapes/busy-room-of-large-posts --cpus 0-15` | `c104f6f0` | passes | 15 | 3,524 | recovery 5.5 s |

The host was busy during the second pair of `partition`: the old code waited 2,058 s for its cores, and the new 922 s. In the first pair they waited 47 and 4 s. So these runs show no cost, but no gain either.

## With topics
The chat now runs on [topics](../docs/topics.md), and the audit is stricter. **The sections after this one were measured before that.**

### Faults
Each row is **a single run** at `b3cf5ac2`, at full size, on a 32-core EPYC virtual machine that ran nothing else, except that the two runs with 2 cores a node shared it.
None lost, repeated or reordered a delivery, and no healthy node was suspected. **All but `zone-loss` passed their audit.** [The benchmark](../benchmarks/README.md) explains the columns.

| workload | cores a node | missed | failed | refused | last signal, s | recovery, s | p99, ms | bystanders' p99; in the worst second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `rolling-restart` | 4 | 0 | 0 | 3,645 | | | 70 | 26; 1,147 |
| `node-death` | 4 | 18 | 0 | 566 | 3.2 | 5.4 | 96 | 45; 228 |
| `partition` | 4 | 28,251 | 119,686 | 155,453 | 3.5 | 6.9 after the heal | 30,802 | 5,341; 31,588 |
| `stadium` | 4 | 15,732 | 63,846 | 112,948 | 3.6 | 4.2 after the heal | 103 | 7.2; 1,024 |
| `slow-receivers` | 4 | 11 | 1,119,857 | 749,783 | | | 8,094 | 7.3; 106 |
| `churn-and-moves` | 4 | 1 | 0 | 8,218 | 1.2 | 7.0 | 71 | 45; 475 |
| `churn-and-moves` | 2 | 60 | 233 | 11,624 | 1.6 | 14.3 | 979 | 371; 1,696 |
| `tight`, with three faults | 2 | 10,867 | 20,236 | 50,437 | 1.5, 1.7, 1.7 | 20.8, 16.8, 23.2 | 4,686 | 221; 8,716 |
| `zone-loss`: **fails** | 3 | 54 | 1,690 | 19,026 | 3.8 | 14.6 | 5,734 | 246; 3,752 |

| | measured | before topics | target | |
| --- | --- | --- | --- | --- |
| `rolling-restart` | no gap; 2,594 suspensions | gaps | nothing missed or failed; no gap | met here, but not always by nodes that are short of CPU |
| `node-death`: missed | 18 | about 57,000 | under 1,000 | met |
| `node-death`: recovery | 5.4 s | 4.8 to 5.7 s | 5 s | **missed** |
| `partition`: missed | 28,251 | 900,000 | under 90,000 | met |
| replicas agree after the heal | `partition` 1.7 s, `stadium` 0.5 s | 1.3 s | 3 s | met |
| `stadium`: p99 of the rooms of 400,000 and 20,000 | 103 and 139 ms | never recovered | 150 ms | met |
| bystanders' worst second | 106 ms or more | 65 ms or more | 20 ms | **missed** in every run |

Three were run once more at `832c25b7`, after a change to the scheduler, and passed:

| workload | cores a node | missed | failed | last signal, s | recovery, s | bystanders' p99; in the worst second |
| --- | --- | --- | --- | --- | --- | --- |
| `node-death` | 4 | 4 | 0 | 3.3 | 5.3 | 51; 226 |
| `partition` | 4 | 29,675 | 123,500 | 3.8 | 9.1 after the heal; replicas agreed after 2.1 | 5,636; 32,375 |
| `churn-and-moves`, beside a run of `steady` | 2 | 53 | 1 | 1.4 | 13.4 | 156; 680 |

**`zone-loss` fails its audit.** No event or overload explains 1,241 retried posts and 3 signals of `NO_CONNECTION`, and the report may have named more. Its examples came about 11 s after the
death of three nodes of nine, while the survivors were still recovering. The cause is that the recovery outlasts the 10 s that the audit allows: about 1.5 million pairs of a client and a room must turn live again, on cores that are nearly full.
That is [L3](../journal/bugs/L3-a-recovery-takes-longer-than-ten-seconds.md), which is not fixed.

In `partition` the p99 is as long as the cut, also for bystanders in their worst second, and 115,757 of their posts were refused at first. In the second run the bystanders' p99 reached 1.2 s during the cut,
and was above 2 s only in the 10 s after the heal. So these are probably posts that the cut held up, but we have not traced them.
In `slow-receivers` no bystander was refused, and one mailbox overflowed.

**A room of a million members** (`machines/12-million-members`, one run at `7663f1b1` on 12 virtual machines of 4 cores) passes its audit. Of 427 million deliveries none was lost, and 163 were missed.
The last signal came 4.26 s after the death, and all were live after 17.2 s. The room's p99 over the whole run was 5.2 s, and the median of all deliveries 57 ms.

### Calm
**A calm node takes about half as much CPU again as before topics, where the target was a tenth more at most.** These are the ranges of three runs each, in turn, on 3 nodes of 4 cores.

| cores a node | `653a2c0` | `9f8d8766` | |
| --- | --- | --- | --- |
| `steady` | 0.54-0.60 | 0.76-0.89 | **missed** |
| `scattered` | 0.27-0.32 | 0.40-0.49 | **missed** |
| `shapes/many-rooms` | 0.85-0.90 | 1.17-1.26 | **missed** |

The p99 of `many-rooms` rose from 1.0-1.6 ms to 2.6. For `steady`, about 0.05 cores are the price of the compiler's options that keep compiled code through a fault. The rest was there at `61c43b2`, with topics and
the stricter audit: see [what topics cost](../journal/what-topics-cost.md#on-a-quiet-machine). Capacity has fallen too: the manual has today's, and the tables below are older.

## The main job
```
bin/tidewire bench workloads/steady.json --cpus 0-11 --rate 1600000 --duration 300
benchmarks/peers/pekko/run workloads/steady.json --cpus 0-11 --rate 1100000 --relay
```
On 32-core EPYC virtual machines that ran only this, but two clusters at once, on cores 0-11 and 16-27. Runs last 15 s after 15 s of
warm-up (Pekko takes its `duration_s` from the file). The search for capacity (the plot, the rows "above it" and Pekko on `scattered`) was at `073730d`, and the rest at `925a531`.
[Every run](../benchmarks/reports/one-machine/main-job.csv) is listed; none lost anything. Capacity is the messages a node a second
with p99 within 10 ms and nothing refused. After each rate come its p99s, in ms.

| | Troupe | Pekko, relays | target | |
| --- | --- | --- | --- | --- |
| `steady`: capacity | **1.6 M**: 4.3, 4.4; for 5 min 7.0 | 1.1 M: 2.9, 3.9, 6.9; not tried for 5 min | 5 times | **missed**: 1.5 |
| above it | 1.8 M: 4.4, 4.8, 5.9; for 5 min 7.6, but 2,943 posts refused | 1.2 M: 15 | | |
| | 1.9 M: 7.0, 9.9, 11.5 | 1.3 M: 9.5, 32 | | |
| `scattered`: capacity | **2.85 M**, barely: 5.6, 13.3; for 5 min 9.6 | 1.65 M: 2.4, 3.3, 11.5; for 5 min 4.0 | 5 times | **missed**: 1.7 at most |
| above it | 3.15 M: 6.0, 7.6, 12.1 | not tried | | |
| default rate: p99 | 1.14, 1.54, 1.68 | 0.70, 0.74, 0.77 | no worse | **missed** |
| default rate: cores a node | 0.59, 0.61, 0.69 | 1.02, 1.07, 1.09 | a third | **missed**: 0.57 |
| live heap a process, `steady` | 1,040 B | 2,100 B (ZGC) | 600 B | **missed** |

![p99 against the rate, for Troupe and Pekko](capacity.svg)

Earlier, on the Xeon, Erlang carried under 0.4 M on `steady` and under 0.7 M on `scattered`. At the default rate there, its p99 was
3.2 ms, Pekko's 0.5-1.0, and that of Troupe at `b2fdf5e` 0.5-0.7. Above 4,000 posts a second Troupe's generator sends on a 0.5 ms
tick, Erlang's always on one of 1 ms, and Pekko's on none.

Stalls set the capacity, while a core is still free: the worst seconds at 1.6 M have a p99 of 10-47 ms. A message costs 1.7 µs of CPU on
`steady`, mostly in cache misses spread over the whole path; at the default rate the cost is waking threads, about a dozen for a post.
See [where a message spends its time](../journal/where-a-message-spends-its-time.md) and [scheduling](../journal/scheduling-the-main-job.md).
Of the heap, the process itself is 96 B, monitors 92 and the benchmark's own tallies about 100; the rest is names, subscriptions and presence.

### Against the baseline
In turn, three runs each, in the same way. In one run at 800,000 the baseline also signalled gaps.

| | `9c0b450` | `925a531` |
| --- | --- | --- |
| `steady` at 800,000: p99 in ms | 27.3, 27.4, 31.6 | 3.0, 3.8, 3.9 |
| cores a node | 2.20, 2.40, 2.54 | 1.41, 1.54, 1.93 |
| default rate: p99 in ms | 2.4, 2.7, 2.8 | 1.1, 1.5, 1.7 |
| cores a node | 0.52, 0.56, 0.65 | 0.59, 0.61, 0.69 (worse) |
| live heap a process | 1,400 B | 1,050 B |

## Faults and overload
`bin/tidewire bench workloads/NAME.json`, at full size with 4 cores a node, at `925a531`. Each figure is one run; those of `partition` and
`rolling-restart` were on an EPYC, on all its cores. **All passed their audit**, with nothing lost and no healthy node suspected.

| workload | | measured | target | |
| --- | --- | --- | --- | --- |
| `tidewire` | p99; in the worst second | 2.7 ms; 10.5 | 10; 20 | met |
| `slow-receivers` | bystanders' p99; in the worst second | 2.2 ms; 65 | 10; 20 | met; **missed** |
| `node-death` | last signal | 3.3, 3.4 s | 4 | met |
| | recovery | 4.8 s on a quiet machine, 5.7 on a busy one; 5.2, 5.3, 5.5 on the EPYC at `90cf9d7` | 5 | **missed** in four runs of five |
| | bystanders' worst second | 200, 246 ms | 20 | **missed** |
| `partition` | replicas agree after the heal | 1.3, 1.3 s | 3 | met |
| | last signal | 3.6, 3.7 s | 5 | met |
| | every room live after the heal | 6.2, 6.6 s | | |
| | p99; bystanders' worst second | 57, 72 ms; 375, 436 | 10; 20 | **missed** |
| `rolling-restart` | posts refused; p99; longest | 5,700; 67 ms; 2.1 s | | |
| `shapes/hot-room` | its p99; the others' | 52 ms; 8.1 | 100; 10 | met |

[The benchmark's page](past-benchmark-runs.md#overload) has the figures for overload.

![The report of a run of node-death](node-death.png)

**The worst seconds are mostly the collector's.** A survivor gains some 50 MB of processes in a second, and copying them stops it for 100 ms
or more, while the recovery and the compiler fill every core. [No collector that we tried](../journal/faults-at-full-size.md) came near 20 ms.
After a heal the chat waits 3 s on purpose, so that repair goes first.

**The promised times need spare CPU.** With 2 cores a node, shortened runs of `partition` gave a last signal after 4.8-4.9 s, and 5.35 s with a pacing since
replaced; replicas agreed within 2.2-2.8 s. On one core, which calm alone fills, signals took 17 s and replicas 30 s, and 223 deliveries count as lost.

### Other shapes
`bin/tidewire bench workloads/shapes/NAME.json --rate RATE`, once each at `925a531`. Nothing was lost or refused.
[The journal](../journal/other-shapes-of-traffic.md) has them nearer their limits.

| | rate | p99 in ms; in the worst second | cores a node |
| --- | --- | --- | --- |
| `many-rooms` | 1.5 M | 2.7; 4.8 | 2.0 |
| `one-busy-room` | 1.5 M | 5.3; 8.8 | 1.0 |
| `no-locality` | 1.0 M | 3.8; 6.0 | 2.3 |
| `large-posts`, of 1-8 kB | 0.5 M | 5.0; 23 | 1.8 |
| `heavy-churn`, 4,000 changes a second | 33,333 | 5.2; 63 | 2.1 |

Long posts are refused from about 0.7 M. Under heavy churn the collector takes p99 to 16 ms at 0.5 M; with ZGC it is 6.5.

## Durable posts

`bench --durable` keeps posts as `serve` does; all other figures on this page are without it. Each row is one run, in turn, of 3 nodes on 12 cores with one disk.

| | Posts a second | p50 | p99 |
| --- | --- | --- | --- |
| `steady --durable --rate 380000 --warmup 25 --duration 20`: synced, delivered and audited, on 2.9 cores a node | 100,700 | 8.4 ms | 83 ms; in the median second 31 |
| [JetStream](../benchmarks/peers/jetstream/README.md) with 12 streams: neither synced nor delivered | 100,000 | 482 ms | 2,458 ms |
| The same | 50,000 | 4.4 ms | 42 ms |

**The aim of a p99 of 25 ms at that rate is missed.** [The journal](../journal/durable-posts-at-speed.md) has the other runs, and those with faults.

## Through sockets
`taskset -c 0-7 bin/tidewire bench workloads/sockets/capacity.json --sockets --reconnects 1 --frames-per-second 5000 -J-Xms1500m -J-Xmx1500m`, at `1a2eac52`, in turn with
[NATS](../benchmarks/peers/nats/README.md) on a 32-core EPYC. Three servers share 4 cores and 52,583 connections, and a rate lasts 5 to 8 s. Each cell has three runs.
The host starved Tidewire's first, which **failed** the audit, since posts failed in its cold start.

| | Tidewire | NATS |
| --- | --- | --- |
| µs of CPU a delivery, at 54,000 a second | 50, 46, 46 | 49, 45, 45 |
| the median second's p99 in ms, at 54,000 | 8.8, 7.0, 7.2 | 6.7, 4.4, 3.8 |
| at 108,000 | 18, 6.9, 7.7 | 218, 14, 6.0 |
| at 161,000 | 264, 17, 20 | 420, 90, 8.0 |
| clients that connect to cold servers in a second | 1,800, 2,700, 2,400 | 4,800, 5,200, 6,000 |
| and that reconnect | 4,100, 4,500, 4,300 | 7,100, 7,800, 8,600 |

## Small things
`taskset -c 0-3 bin/micro`, at `b2fdf5e`; registrations are later, and the last two rows are at `925a531`, on 12 cores. The first four rows alternate with Erlang's `micro` on the same 4 cores. Pekko's figures are one
earlier run, with 4 cores for each node.

| key | Troupe | Erlang | Pekko | target | |
| --- | --- | --- | --- | --- | --- |
| `spawns_per_s` | 3.0, 1.5, 8.3 M | 0.19, 0.87, 0.89 M | 0.69 M | 4 times | met in 2 of 3 pairs; the medians differ by 3.5 |
| `local_round_trip_us` | 0.33, 0.27, 0.32 | 1.08, 1.02, 0.80 | 1.36 | no worse | met |
| `remote_one_way_per_s` | 2.4, 2.4, 2.8 M | 0.38, 0.54, 0.47 M; up to 1 M tuned | 0.5 M | 3 times | **missed** against the tuned figure |
| `remote_round_trip_us`, at `1a2eac52` | 149, 152, 144 | 136, 136, 133; on another day 16-22 | 213 | 1.7 times | met in these pairs |
| `registrations_per_s`, 1,024 in flight | 293,000, 266,000, 287,000 | 909, 906, 803 | | 200 times | met |
| `idle_process_bytes` | 124 | 1,920 | 499 | 160 | met |
| `idle_cpu_percent` | 0.1 | | | 1 | met |
| `durable_writes_per_s` | 37,300, 36,300, 41,400 | | 1,240 | 20 times | met: 29 to 33 |
| `saves_per_s`: 1 KB each, 10,000 entities, five nodes on 8 cores together, `JAVA_OPTS="-Xms1g -Xmx1g"` | 35,500 in one run; p99 137 ms with 1,000 in flight | | | 30,000 | met |
| `keys_to_joiner_s` | 0.55, 0.79 | | 25 | a tenth | met |

At `42b4db8`, three runs without Erlang beside them gave 9.1, 2.1 and 6.5 M spawns, local round trips of 0.21-0.34 µs, 3.4, 2.3 and 3.1 M one
way, and 120 bytes a process.

A remote round trip wakes two threads, and none spins.
One way, the limit is the receiver's network thread.

## The chat's interfaces
`node --experimental-websocket benchmarks/interfaces/run.mjs`: one run at `2300031d`, with three nodes and the caller on 8 cores together, and posts on disk. One caller waits for each answer, unless the row says otherwise.
A small post has 5 bytes, and a large one 12 KB of text and 4 KB of data. A large signal has that data. A page of large posts is cut short by its size.

| | median, ms | p99, ms | a second |
| --- | --- | --- | --- |
| Connect and sign in, RS256 | 4.6 | 10.6 | 210 |
| Connect and sign in, RS256, a token of 16 KB | 4.2 | 6.4 | 237 |
| Connect and sign in, ES256 | 3.2 | 6.3 | 301 |
| API: add a member | 12.3 | 20.6 | 79 |
| API: list 1,000 of 2,000 members | 1.3 | 3.9 | 687 |
| API: remove a member | 6.8 | 11.9 | 138 |
| API: disconnect | 1.3 | 3.7 | 694 |
| API: a small post, until another node's client has it | 4.2 | 6.2 | 233 |
| Client: the same | 3.1 | 6.1 | 312 |
| Client: a small signal, likewise | 0.9 | 2.4 | 976 |
| API: a page of up to 200 small posts | 2.2 | 7.7 | 422 |
| API: small posts from 32 callers, to 100 empty rooms | 4.7 | 11.3 | 6154 |
| API: a large post, until another node's client has it | 4.5 | 12.2 | 211 |
| Client: the same | 2.8 | 6.9 | 338 |
| Client: a large signal, likewise | 0.8 | 1.2 | 1199 |
| API: a page of up to 200 large posts | 3.4 | 7.6 | 268 |
| API: large posts from 32 callers, to 100 empty rooms | 10.8 | 28.2 | 2645 |

## The library's integrations
`benchmarks/interfaces/library`: medians in µs of one run, with three nodes in one JVM on 3 cores of a busy machine. Differences below a factor of two are noise. A small message has 2 words, and a large one 1,000. The traces are OpenTelemetry's, and are not exported.

| | local send, small | large | remote call, small | large | a post to 10,000 |
| --- | --- | --- | --- | --- | --- |
| A record | 0.47 | 8.0 | 106 | 392 | 2,390 |
| with [timers](../docs/tracing.md) | 0.33 | 8.1 | 208 | 510 | 4,990 |
| with a registry, outside any trace | 0.19 | 7.8 | 199 | 408 | 1,880 |
| within a trace that is not sampled | 2.1 | 6.8 | 209 | 430 | 9,450 |
| within one that is | 2.3 | 6.2 | 216 | 465 | 8,300 |
| Protobuf | 0.48 | 0.44 | 233 | 359 | |
| A Kotlin data class | 0.66 | 11 | 224 | 467 | |
| whose list must be copied | 0.80 | 13 | | | |

An empty Spring Boot application starts in 1.4 s. With the starter and one entity bean that is 2.8 s, and with 1,000 it is 3.5 s. They close in 0.1 and 0.2 s.

## Overload

On a virtual EPYC of 32 cores, with other runs on the remaining cores. In the runtime three nodes have 4 cores each, and carry about 700,000 messages a second each within a p99 of 10 ms.
The offer is three times that for 60 s. Through sockets three nodes share 4 cores (`--sockets --frames-per-second 2000`), and are offered 60,000; their capacity, about 20,000, was not measured again.

| workload | carried, a node a second | p99 of accepted posts | calm after | audit |
| --- | --- | --- | --- | --- |
| `shapes/overload` | 917,000 | 79 ms | 1 s | passed |
| `shapes/overload-ignored` | 738,000 | 139 ms | 11 s | passed |
| `sockets/overload` | 45,000 | **1,663 ms** | 1 s | passed |

Each is one run, with the door's crowd at 2,048 requests. Through sockets the longest waits are those before the door closes. With today's 1,024, one run had 373 ms and was calm after 4 s. But it carried 59,000, and so was hardly overloaded.

Ten seconds after a cold start at 700,000 (`steady --rate 700000 --warmup 10 --duration 10`) nothing was refused, and the p99 was 5.5, 13.1 and 11.6 ms.
In `bot-feed` the other rooms' worst second before the kill had a p99 of 18 and 22 ms.

## The peers by themselves

These are for `steady.json` on 3 nodes of 4 cores, on one shared machine.

| | Erlang/OTP 25 | Pekko 1.7.0, `--relay` |
| --- | --- | --- |
| capacity, messages a node a second (30 s runs) | 320,000 | 550,000 |
| at the default rate: p99; cores a node | 1.5 ms; 1.0-1.1 | 1.0 ms; 1.3 |
| memory a node | 800 MB resident | 500 MB live heap (ZGC) |
| a node is paused: last signal; bystander p99 in the worst second | 4.5-4.9 s; 34-191 ms | 4.0-4.8 s; about 600 ms (no relay) |
| idle process | 1,920 B | 490-640 B |
| spawns a second, kept alive | 130,000-460,000 | 670,000-850,000 |
| round trip p50: local; remote | 0.8 µs; 110 µs | 0.3-0.6 µs; 450-610 µs |
| remote messages a second, one pair, best tuning | 0.7-1.0 million | 0.3 million |
| name registrations a second | about 700 (`global`) | not measured |
| durable set adds a second, 3 copies, 64 in flight | none built in | 1,000-1,200 |
| 20,000 keys reach a new node | | 10-19 s |
| slow receiver | grows 0.6-1.8 GB in 10 s | not measured |

Relays gave Pekko about 1.6 times the capacity, and its p99 was five times worse under G1 than under ZGC. On its default settings Pekko took 27 s to signal a kill, downed the whole cluster when all watches started at once, and
dropped 254,536 deliveries unsignalled at 400,000 messages a second.

## Five models of a process

`ProcessModels.java` runs one node's Tidewire fan-out (250,000 processes, no network, closed loop) five ways. Measured on
4 cores of a shared, busy machine with G1, compact object headers and a 2 GiB heap; three runs each, all shown.

| model | bytes a process | million messages/s | CPU ns a message |
| --- | --- | --- | --- |
| a virtual thread for each process | 678, 747, 805 | 1.2, 1.8, 1.9 | 2,100-3,200 |
| a virtual thread for each wake-up | 37 | 3.0, 3.1, 3.7 | 1,070-1,350 |
| a ForkJoinPool task for each wake-up | 37 | 14.6, 15.1, 16.5 | 240-270 |
| a few virtual threads, each with a run queue | 37 | 17.0, 21.1, 33.0 | 100-200 |
| the floor: direct calls on one thread | 37 | 13.6, 20.7, 21.8 | 46-74 |

One run each under ZGC, generational Shenandoah and Parallel gave the same order.

A thread for each process costs ten times the CPU and twenty times the memory of run queues. Run queues on *virtual*
threads keep the option of letting a handler block. The prototype has no work stealing, fairness, links, bounds or
process table, so its figures are ceilings, not predictions.
