# A review of the checks that changed with the new store

A separate model, which wrote none of the changes, read the differences between `9946d3e8` and `18c8d3ab` in the existing tests, the audit, the benchmark's load, `verify` and `docs/promises.md`. It built and ran nothing, so the failures below are as their authors reported them. As in [the last review](checks-changed-with-the-records.md), a check was judged (a) as strict, (b) a test of a deleted mechanism only, (c) looser, or (d) changed in a limit, timing, workload or seed. The worst come first.

| Check | What is looser | What would put it back |
| --- | --- | --- |
| (c, d) `OverloadStoriesTest` | **Its limit was changed after it failed on the new store.** Nodes have 512 MB of memory, not 16 KB, so the burst of 30 MB never waits for room. [The reason](heads-in-a-table.md) is that the old store wrote each save once only in this test. But the new case with no memory has disks twice as fast, and repeats one story of three. Nothing now demands that overload costs no name when memory is full and the disk as slow as before | Mend that case, or keep it as a marked test with a bug's page. Run all three stories with no memory |
| (d) `SteadyStoriesTest#aSeatThatFallsSilentWhileRoundsAreSlowCostsNoName` | It stands in for the loosened sum of `TimingTest`, which stays loose. **It was eased after it failed:** at 100 kB/s most of its 300 names were lost, also under the old rule for hedges. It has 200 kB/s, and waits up to 15 s for the backlog that it needs. The failure is not traced, and has no bug's page | Trace it, and keep 100 kB/s as a second case |
| (c) The planted bugs | `refuses-every-write` no longer applies, so nothing shows that `Progress` can fail. Twenty others were refitted. The three `stays-*` and three `cursor-*` among them were not run afterwards. The runs of `log-old-roster-accepted` and `log-third-copy-never-made` on the new store were stopped before a verdict | Refit the one, and run `bin/plant` for all |
| (c) `CacheTest`, now `HeadTableTest` and `StoreCrashTest` | It compared whole scans with a model through 30,000 puts, merges, deletions and restarts. `StoreCrashTest` ignores what its scans find, and does not merge. `StoreThreadsTest` checks one name of a scan, and deletes none. Yet scans now combine rows with unsealed changes | Compare each scan of `StoreCrashTest` with `committed`, and add merges |
| (c) `FastPathTest`, now `SealingTest` | The fast path is gone, but its histories also had rival promises, floors and late commits, and went through `Acceptor`. `SealingTest` has none of those. They are left to three short stories of `AcceptorTest`, which has no floor, and to the simulator | Send its commits through `Acceptor`, with those three |
| (c) `boom` and `slow` in `verify/cases/clients/soak.mjs` | `mayPost` now runs outside the room, so they neither crash a room nor hold it up. The soak has no room that restarts under its clients | Block in `checkPost` for `slow`. For `boom`, throw in `onPublished` with `--keep-posts 0`. A durable room needs another way to crash |
| (d) The benchmark's `Moves`, `Crowd`, `Courier` and `Arrival` | A dying node saves its clients earlier, on eight threads. Between machines they travel outside the measured streams, every 25 ms instead of 2. The first sign in while the rest are still taken in. That is closer to real clients, but **part of a recovery's gain may be the benchmark's.** A client that was not saved in time still returns as new | Measure `9946d3e8` with this benchmark. Fail a run in which a killed node had not saved all |
| (c) `ClerkTest#theListsOfManyRoomsAreWrittenAFewAtATime` | The window that it guards rose from 32 to 1,024. One adoption of 2,000 rooms replaced 100 users' joins, so the bound is no longer tested across users | Add 2,000 users who join a room each |
| (d) `DiskFaults.onBoot`, `SimulatedMembershipsTest`, the fault run's clients | A third of all starts have 64 MB of memory. Nodes drop users at random. Clients also mark and list. Each adds cases, but an old seed no longer repeats its run | Nothing |

Judged (a): `DiskFaults.look`, which now demands an excuse for each loss; the audit's `Explanations`, `PostAudit` and losses on record; `FolderUpgradeTest`, whose two exempt files are in none of its three older folders; `FailingHookTest` and the four tests that now hold a room up in `checkPost`; `JoinDuringABanTest`, `JoinInACutTest`, `MemberListsTest`, `UnconfirmedLeaveTest`, `RecordStoreStoriesTest`, `leases.pml`, `ArchivesCheck`, the cases that damage disks, and the tests that only follow a new signature. No workload's file and no target of the gate changed, but a quarter of every workload's clients are now plain. Judged (b): `FastPathTest`'s comparison of the two paths.

## Promises that got weaker

- Durable topics and the chat's posts went from unproven to not held ([D1581](bugs/D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md)). The verdict on recovery omitted D1430, and now has it.
- While a crowd signs in, the chat's `presence` counts a new connection up to 20 s late. The protocol had no such exception.
- Beside a home that answers late, a write to shared state takes up to 2.3 s instead of 1. That is within the promised 5.
- A backlog of recovery gets half of the workers' time, at the cost of live traffic.
- With a notifier, a node's death holds up a room's export for about a minute.
- `mayPost` no longer runs in the room's order, and has 30 s.

The changelog lacked these changes of behaviour, and now has them: the abstract method `Saved.saveAside`, the slower writes, the 20 s, the 30 s, the niceness of -10, the tools' folder `lib/tools`, and the plain clients. A plain topic's entity now starts on demand, which has no line, since it keeps nothing.

Not read: most new tests and the cases that were only added to old ones, the context of the planted patches, the new verdict `Unread`, `verify/encodings.txt`, the checkers outside the repository, and nearly all of the product's code. So the changes of behaviour come from the documents, the commits' subjects and the authors' notes, and may be incomplete.

Afterwards the first settings of the first two rows were put back as marked tests of [D1670](bugs/D1670-a-burst-on-very-slow-disks-costs-names.md), and both fail. `refuses-every-write` applies again, and was not run.
