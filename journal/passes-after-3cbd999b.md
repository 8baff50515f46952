# The passes after `3cbd999b`

Each pass is a model's test on real nodes, by one that did not write the code. Its scripts are in [`verify/cases`](../verify/cases/README.md).

| Commit | Part | Finds | Caused by a fix |
| --- | --- | --- | --- |
| `3ed5e44a` | The core, with a record of requests | S756, S667, S668, S673, S810 | |
| `3ed5e44a` | Clients and connectors | W696, W697, W698, W787, W788, R758, C736, D759 | |
| `3ed5e44a` | The operator's tools | W820, D608, D609, D610, T643, D760, and S630 by a lowered age | |
| `e458c91b` | The fixes of ends, reads and types | N761, N762, C740, C741 | The first three |
| `2fe9ae70` | The fixes of quorums | D615, D616, D617 | D616 |
| `2fe9ae70` | The fixes of rights and doors | W702, W704, W705, W765, W766, and a loss by W785's fix | The last; that fix was undone |
| `2fe9ae70` | The fixes of retention and keys | T680, T681, T682, T767, and a wrong answer by S673's fix | All; S673's was undone |
| `bd198bb8` and later | The fixes of openings and of the audit | W703, S768, the rest of N762, and a weaker audit | All but S768 |
| `9ef7ab0e` | The core, with a record of requests | S953, N954 | S953 |
| `9ef7ab0e` | Clients and connectors | D951, D952, C910, C913, S911, S912 | D951 |
| `9ef7ab0e` | The operator's tools | W876, S960, D961 | W876 |
| `21458d02` | The second fixes of retention, restores and drains | S895, S896, T897 | S896 |
| `4b56f2de` | The second fixes of names, types and Spring | S920, C921, and more of N762 and D951 | The first two |
| `4b56f2de` | The second fixes of the chat | W880, and more of W691 | |
| `f3a5f60f` | The fixes of those finds, for 20 minutes | W957 | |
| `0c4e54b5` | The core, with a record of requests | S1030, N1070, S1071, S1072, N1073 | |
| `0c4e54b5` | Clients and connectors | C1060, W1061, D1062, W1012 | Not compared |
| `0c4e54b5` | The operator's tools | S1022, S1023, D1081 | |
| `946714a9` | The third fixes of retention, and S413's | S1054 | |
| `854d2120` | The third fixes of the chat | W1013, W1014, W1015 | W1015 |
| `d95e20f5` | The third fixes of the core and of types, for 20 minutes | Seven, on the pages of N1052, S1030, S673, C910 and C913 | Four; S673's fix was undone again |
| `4067b37d` | The fixes of Spring and the JavaScript client, for 20 minutes | W1014 again, a post that was given up too soon, and two more of D1062's kind | The second |
| `1d249065` | The core, with a record of requests | N1133, S1134, N1135 | N1133, N1135 |
| `1d249065` | Clients and connectors | W1150, W1151, T1138 | W1150, perhaps |
| `1d249065` | The operator's tools | C1136, S1110, D1137 | C1136 |
| `ebcb1853` | The fixes of idle stops, keys and Spring, for 20 minutes | A stop that N1133's fix called off, D1139, N1160 | The first |
| `2b0f5686` | The fixes of placement, third copies and retention | D1161 | Yes, by an earlier one |
| `87ee3ebe` | The fourth fixes of the chat | W1162 | Yes |
| `32e6a225` | The last fixes, with a record of requests, for 20 minutes | N1163, N1164, D1165 | |
| `9b2791a9` | N1163's fix, for 10 minutes | A second form of N1164 | Yes |

The record of the first pass covered P0 to P5, F2, F3 and about 35 further promises, some only in part. It did not cover F1, messages, streams, supervisors, operations, security or the chat. That at `9ef7ab0e` added F1, messages and supervisors. Of 166 promises, 29 held, 41 held as far as they were checked, 4 were broken, and 92 were not checked.

No pass ran these fixes, though some were read: R753, C757, R758, D755, D759, D760, C725 to C727, C732, D602, D605, D607, W638, W642, W663, T636, T637, those of reminders, D780 to D792, and W695 to W697. D615, T680 to T682, W700 to W704, W766 and the last fix of N762 were only read, which found W769 and the rest of N762. N770, N955 and N956 had no pass, nor had the last fixes of N950 and D951. R850, S44 and D952 were only read.

The passes at `1d249065` tried D1053, S1054, S1022, R1055, N1052, N1056, S1034, S1035, C731, C1031, C1033, T1020, W1010, W1011, W1013 and W1014. W1001, W1064, W1151 and D1165 were only read. That record of the core left out the scale, clock steps, full disks, dead zones, slow links and about a dozen further promises.

## Leads that are not traced

- Of 300 saves of 1 MB at once on saturated cores, up to 272 ended with `NAME_LOST`. A restart with that data and one empty disk was not ready after 90 s.
- After two wiped disks under load, `status` was well although they were not handed over. Two restarts then left agreed reads unsure, as in S414.
- `RollingRestartTest`'s workload still has failed posts on four cores, as at `3cbd999b`: nodes shed load for over 10 s.
- The benchmark's `Crowd.onDismissed` throws if a starved node sends its clients away unplanned.
- A restart of all nodes with 1.2 GB of saved state stalled once in two runs, and a drain took seven minutes on saturated cores. Both were before S810.
- A burst of 12,000 saves of 100 KB ended 97% of their entities with `NAME_LOST`. All were back in 54 s.
- One failing disk and one dead node failed half of the agreed reads.
- `troupe drain`, sent to the leaving node, once failed with "Connection refused" as that node stopped.
- Two runs of the chat with faults had 26 signalled gaps and lacked two `left`. Runs without faults had about 25 needless gaps, probably W880.
- The chat's checker failed its rule `close` with seed 4411: a node rested after flapping cuts on saturated cores.
- On shared cores, `JoinInACutTest` once could not start a room, and `PostInAPauseTest` once lost its connection.
- Under faults, 338 connections got nine needless gaps with `invalid_position`. W1011 gives such gaps. After its fix, one run of `members/stays` with pauses, cuts and a kill had no gap in 411 connections, and lacked no last `left`.
- Of four nodes with a leak, three exited after 13 to 23 s, and one still ran after 25 s (D961).
- `remindEvery` may fire twice after a backward step of the clock and a move.
- On starved cores, one run delivered a third less than `3cbd999b`, and had 3,534 late signals against none.
- `readAgreed` is 2 to 8 times slower while a set's members are added again, and can then fail (S756).
- Once, on seven nodes and saturated cores, an entity that had stopped itself on a healthy node ran again after two others got old disks. A planned case did not repeat it, nor did the simulator with two old disks and a slow third (`ConfirmedEndsTest`). Its end was probably never stored, which is now signalled ([N1073](bugs/N1073-an-entity-that-ends-in-a-fault-runs-again.md)).
- A removed node returned, and two disks were replaced as soon as `status` had no problem. Agreed reads then stayed unsure until `down`, as in S414.
- In restarts and growth on loaded cores, eight of about 1,650 `left`s came after 5.6 to 8.4 s.
- `troupe add` accepts a node's own certificate and key as the authority.
- One record of supervisors failed its checker, for a tree that ended in the second of its node's SIGTERM.
- A watch that is cancelled after the warning of an end leaves N1131's timer set. By reading, a new watch within one round trip of it can still get `NO_CONNECTION`.
- By reading, D1063's fix aborts a running `@Scheduled` method that is reactive or suspends.

## Leads about topics that were traced later

| Lead | What it was |
| --- | --- |
| A client that retries an accepted key while its topic refuses keys is published twice | A bug. It was reproduced, and is mended with [T1021](bugs/T1021-keys-that-are-read-back-have-no-bound.md) |
| A throwing `onPublished` got rooms given up | The hook ran in the room. With posts on disk it no longer does ([W1322](bugs/W1322-onpublished-misses-a-dying-rooms-posts.md)). With posts in memory a throw restarts the room, as one of `mayPost` does |
| A new client that replays old posts gets a gap with `invalid_position` | By reading, the JavaScript client makes that gap itself, as the fix of [W785](bugs/W785-a-new-client-tells-old-posts.md) means it to. The run's record is gone |
| Over 55 large handlers that call each other can time out | By reading, that is the limit that [T680](bugs/T680-large-handlers-wait-for-each-other.md) left and the manual states: beyond 16 MiB, one goes on each second. The calls fail, and nothing is lost. It was not run |

## Leads about state and disks that were traced later

| Lead | What it was |
| --- | --- |
| 13 torn values after a restore | `restore-loses-history` showed 13 again at `b09d7e51`. No value was torn. A head came from a later copy than the blocks below it, so a history had the offsets 1 to 77 and then 83. The missing messages were made during the backup, which promises none of them. But `history` passed over the hole in silence, and that is mended with [T897](bugs/T897-a-limit-from-a-lost-epoch-withholds-a-replay.md) |
| A `complete` list that lacked three members after a restore | A wrong answer. `restore-splits-members` showed 12 at `b09d7e51`, and none a minute later. Those that it printed had joined during the snapshots. By reading, `Backfill` found its users by their keys in shared state, and so missed one whose join only a note had. It now goes through the users' records. One run with those gave an incomplete list and then a complete one, and both were right |
| An entity's writes of records stop after a restart beside two dead nodes | A limit, [D1300](bugs/D1300-a-restart-beside-two-dead-nodes-waits.md) |
| On thirty machines, 384,330 and 185,426 watchers of presence were wrong | The audit compares with the sessions that the workload intends, and 5.1 and 1.9 million of those had never signed in. A tenth of the users are watched. The two counts go together from node to node, with a correlation of 0.88, and all 38 examples see too few sessions, none too many. So that explains them, but could hide a few true errors |
| There too, 29 and 36 probes never reached a subscriber | **Not traced.** Both examples were written after the collapse, from which neither run recovered. The ledgers are gone, so this stays with [L763](bugs/L763-thirty-machines-counted-losses.md) |

## Changed checks

A separate model read each. Those not listed were judged as strict as before, or stricter. [A second review](promises-and-checks-settled.md#a-second-review) came later, and several of these were then put back.

| Check | Verdict | What followed |
| --- | --- | --- |
| `PostAudit` (W812) | It passed real double stores | Put back |
| `RecordsStoriesTest#aSuccessorHas...` | It hid T681 | Put back |
| `ChangedKeysTest`, `SpellingsTest` | The old version could be refused in every round | They demand that it is not |
| `KotlinMessagesTest` | It hid C740 | Mended with C740 |
| The load of the cases of restores | It was lighter than in the first form | Put back |
| `DiskFaults.mayLose` | It trusts the product's own flag, and so missed D615 | `ScalingJudge` judges by itself |
| `Person`, `NotesTest` (W870) | The old test was wrong. But every test of the chat now sends a first join again that has run out of time | Kept; that part is looser |
| `JoinInACutTest` (W874) | As strict on its subject, but the homes have longer to agree. That only a lack of CPU failed it is not proved | Kept |
| `ViewHistory` (N460) | Weaker by one step, which is sound | Kept |
| `StateTest`'s slow constructor | It also blocked the writer's own reading back, which C722 needs | Only that thread is exempt |
| Scenario `upgrade` | Narrower, which follows from C727 | Kept |
| `Audit.mayBeUnentered` (W812) | Weaker: it had no lower bound in time | Bounded at 30 s |
| `PostAudit` (W852, W1051) | Weaker where a ledger is missing | It asks for all of the user's changes |
| `FaultCheckTest` (W1050) | Any further complaint passed | It demands five |
| `PostInAPauseTest` (W663) | It holds a post for 20 s in place of 10, which a key outlasts | Kept |
| The case `patient-post-appears-twice` (W1061) | As strict on repeats, but it does not check when the post is given up | Kept |
| Scenario `records` | One clock is off by a day, in place of many by an hour, so it no longer has a wrong majority | Put back in a third of the runs |
| `ScalingJudge` | With seed 155 of that `records`, it missed the view in which a drain ended, just before a power cut. The node joined again, so the judge saw no scaling down | It also follows the last views of stopped nodes |
| `DiskFaults` and topics' `Excuses` (D1053) | Less strict, until a view records the third copies | Put back, with another fix |
| Five tests of keys (W1014) | As strict. T664's test does not check the longer life | Kept |
| `WaitingInLineTest` | The same assertion, with a fair precondition | Kept. Why it passed before is not traced |

## What the fixes cost

The two commands of [the manual](../docs/performance.md), in turn on a quiet machine. All audits passed. Posts were in memory; nothing durable was measured.

| | `3cbd999b` | `89f4dda3` |
| --- | --- | --- |
| µs of CPU for a post | 32.3, 27.9, 30.2 | 28.4, 31.6, 28.5 |
| Recovery from a death, in seconds | 5.3, 5.0, 5.1 | 6.4, 5.8, 6.1 |
| The bystanders' worst second, in ms | 247, 98, 124 | 258, 319, 449 |
| Deliveries missed, and signalled | 0, 19, 29 | 4, 0, 15 |
| Bytes for a process | 1,491, 1,488, 1,490 | 1,692, 1,688, 1,689 |
| CPU seconds for both commands | 1,355, 1,297, 1,299 | 1,421, 1,372, 1,442 |

`89f4dda3` has the leases, the keys and the outbox. Which of them costs what was not measured.

| | `3cbd999b` | `0ac733af` |
| --- | --- | --- |
| µs of CPU for a post | 26.7, 31.0, 27.7 | 28.6, 30.9, 31.3 |
| Recovery from a death, in seconds | 5.0, 5.1, 4.8 | 5.4, 5.6, 5.9 |
| The bystanders' worst second, in ms | 155, 171, 68 | 141, 153, 264 |
| Deliveries missed, and signalled | 20, 30, 0 | 0, 4, 0 |
| A sign-in, in ms | 3.9, 4.1, 5.1 | 6.0, 6.3, 6.5 |
| Bytes for a process | 1,486, 1,490, 1,488 | 1,701, 1,702, 1,701 |
| CPU seconds for both commands | 1,336, 1,235, 1,242 | 1,323, 1,398, 1,407 |

| | `3cbd999b` | `1d249065` |
| --- | --- | --- |
| µs of CPU for a post | 29.2 to 30.6 | 31.7 to 33.2 |
| Recovery from a death, in seconds | 5.2 to 5.4 | 5.4 to 6.4 |
| A sign-in, in ms | 5.0 to 5.9 | 5.4 to 6.0 |
| Bytes for a process | 1,490 | 1,725 |
| Audits that failed, of three | 0 | 2, which is W1100 |

| | `3cbd999b` | `6164a9be` |
| --- | --- | --- |
| µs of CPU for a post | 26.9, 27.2, 26.2 | 30.4, 31.6, 34.0 |
| Recovery from a death, in seconds | 5.3, 5.3, 5.1 | 5.8, 5.8, 5.3 |
| The bystanders' worst second, in ms | 164, 403, 90 | 123, 141, 229 |
| Deliveries missed, and signalled | 56, 10, 12 | 6, 17, 4 |
| A sign-in, in ms | 6.6, 5.0, 5.8 | 6.6, 5.5, 5.5 |
| Bytes for a process | 1,487, 1,493, 1,496 | 1,726, 1,727, 1,722 |
| CPU seconds for both commands | 1,378, 1,288, 1,288 | 1,338, 1,388, 1,353 |
| Audits that failed | 0 | 0 |

## The last runs

| Run | Result |
| --- | --- |
| The suite at `2fe9ae70`, beside other work with a load over 100 | Ended early, with ten failed classes. W701 and W708 came of looking into them. The others are not traced, among them a hole in `RestartDrillTest`'s messages |
| The suite at `1984c035`, alone | Two failures: N770, and `StateTest` as above. Those ten classes passed |
| The library's outside checker at `ad4adef5`, seed 101901 | Passed |
| `bin/verify faults` on five shared cores, seeds 63104 and 60417 | Both failed before any fault (S413) |
| The suite at `f5de20a8`, alone | **One failure:** W708, in `BenchTest#everyKindOfEventMayOverlap`. 3,670 passed, and 49 were skipped |
| At `f5de20a8`: the chat's checker with seed 101902, the library's with 101904, and `bin/verify faults` on 20 cores with 101903 | All passed, with 60 s of faults each |
| CI at `9ef7ab0e` | Five failures: W708, W870 twice, W871 and N950 |
| `RaceDrillTest` on two cores, after N950's first fix | Four failures in the six runs that were read. They led to its second fix, and to the wait for a holder |
| The suite at `0ac733af` | Two failures: N955 and N956. 3,791 passed |
| At `022f8a8d`: the library's checker with seed 140202, and `bin/verify faults` on 15 cores with 140203 | Both passed |
| At `022f8a8d`: the chat's checker with seed 140201 | **Failed** its rules `members` and `recovery`. All nodes were killed, and one came back with an old disk, which is S414 |
| The suite at `c65c3990` | **Two failures on saturated cores,** probably O4 and W855: `FaultRunTest` had late signals and writes and a stretch without progress, and `everyKindOfEventMayOverlap` fell 22 s behind. Other classes took a fifth longer then than at `0ac733af`. Neither failure is traced |
| CI at `0c4e54b5` | **One failure:** a count of 1 in `RollingRestartTest`. With five times its joins and leaves, six of eight runs had a gap (W1011) or a missed post (W1050), and none of four after those fixes |
| The known cases at `0c4e54b5` | Kept: 29 of 31 passed, and two could not run, and passed later. Rights: 20 of 21, and one passed later. Answers: 23 of 25; one needs `@RemovedFields`, and one showed N1080. Back was not run |
| The suite on 22 cores, before R1055 | Three failures: R1055, D1053 and N1056. 3,875 passed |
| The suite on 22 cores at `d85475dd` | Passed |
| CI at `1d249065` | **One failure:** N1130. The library's checker passed with seed 170302, and `bin/verify faults` with 170303 |
| 10,000 seeds of `logs` from 4100001, at `a40490f3` | **Two failed,** as below |
| The known cases of Back at `2b0f5686` | 11 of 15 passed. Two show S414, one N34, and `stress/history-crowd` showed W1170 |
| `bin/plant --simulator` at `a40490f3` | Ended for lack of cores after three plants, which were caught. All 153 patches applied |
| The suite on 16 cores at `65336f13`, and on 26 at `6164a9be` | Both passed |
| At `9b2791a9`: the chat's checker with seed 213701, the library's with 213702, and `bin/verify faults` on 10 cores with 213703 | All passed, with 60 s of faults each |
| `node-death` at full size with `--durable`, at `9b2791a9` | Nothing was lost, missed or repeated in 5,379,917 deliveries, and there was no gap |
| `partition` in the same way | No result: it was ended after 170 s, for lack of time |
| The suite at `24a0ef52` | **One failure** in the ten minutes before it was ended: R1166 |

Both seeds of `logs` are errors of the judge, which was left as it is. In 4102394 an operator gave up one of three nodes, in a view that lasted for 65 ms, between two of the judge's looks. In 4101680 two machines were replaced by their snapshots while the originals ran on. Those went only after the cluster had been scaled down to three seats, so the recorded loss of two disks was right. With that one check left out, the seed passed.

The simulator's seeds ran beside both failures at `c65c3990`, at the lowest priority. A loop on one core did 330, 364 and 566 rounds beside them, and 362, 636 and 674 while they were stopped. Running them last was built and undone, since a separate review found that it only eases the two tests.
