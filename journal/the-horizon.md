# The horizon

**Problem.** Any disk of any age could return and be merged, so nothing could be forgotten safely. Three bugs had that cause. Each start of a node stayed in the ledgers for ever ([S8](bugs/S8-old-writers-make-heals-slow.md)).
Fences piled up while a dead machine was listed ([S9](bugs/S9-a-rolling-restart-forgets-a-removed-node.md)). A folder that was rolled back unnoticed, and then forward again, undid a remove ([S10](bugs/S10-a-disk-that-comes-back-undoes-a-remove.md)).
Their pages prove that no cure exists, but each proof assumes that the returning disk is merged.

**Decision.** It need not be. Once the homes have everything from all disks but two, they have every acknowledged write, and the missing disks can add only writes that ended `Unknown`.

1. A start that comes or goes, or loses its store, makes a horizon *due* (`View.followedBy`).
2. Each member reports when the writes that it began before that have ended. The leader then puts *quiet* into a view (`Horizons`).
3. Each member then brings all that it holds to the homes, lets go of what is not its own, and stamps its store (`HorizonReporter`). It does so only if nobody is listed, or fewer than three names are listed, given up or in doubt.
4. When all have done that in one view, the leader raises the horizon, and empties both lists.
5. A store with an older stamp is set aside whole before any turn runs on it (`StoreQueue`), and nobody takes its supplies (`AntiEntropyClient`).
6. A copy of a write counts only between starts that are members in each other's views (`Replica`, `Writer`).
7. A fence goes only while the horizon is current.

[The model](../state/src/test/resources/models/horizon.pml) has these rules, and five switches for mistakes. It leaves out what follows. No test runs it; give `spin` a value for `KEPT` and each switch.

**What it replaced.** The excusing of former members, the guessing of why a node had gone (`Departures`, [D53](bugs/D53-a-node-that-is-given-up-at-once-is-not-doubted.md)), the inheriting of doubts through roll calls, and the watch for rollbacks in `status`.
The view now lists the starts that were given up or left in doubt. Pulses stay: three folders that are rolled back together must be noticed, so that the horizon waits for their newer content.

## Choices

| Question | Chosen | Dropped, and why |
| --- | --- | --- |
| How do members learn that all are quiet? | From a view. A horizon costs two views | Roll calls, which every member would poll: 28,000 messages a poll among 120 nodes |
| When is a store stamped? | After it has handed over | At the start of the round, as first designed. A snapshot from between the two has the stamp and an old row. That is harmless for fences, but brings a row back once its writer is forgotten |
| Do doubts about crashed disks go into the view too? | No. A member still vouches through a roll call | It would delete more. But two crashes in the minute before a dead node is removed would add up to three, and need an operator |
| What if all homes of a shard are stale? | Each sets its store aside at once. The shard waits until the view records the loss, and is then copied back from the stale stores (`Salvage`) | To keep those stores whole would bring removed rows back in their other shards. To wait for the other homes before deciding would stop writes on a side of three |
| Does `restore` renew the stamp? | No. Stale folders of a backup go the way above | Folders that were copied one after another would be merged across horizons |
| How is a loss noticed? | A home that is catching up finds no home that has caught up or has a whole store, and reports the shard | By overlapping ranges of views, as `status` did. A restart erased them |
| How do homes agree on what to forget? | The first home writes a row, a `Retirement`, which repair spreads. It is ripe two horizons later | Each home deciding alone: one that is a horizon behind teaches the others again, for ever. Ordered ids of writers: the old ids are random, and cannot be told from new ones |

A retirement is written only once a shard has two ended writers without a row for each member, so most restarts cost one horizon and not three. Members tell their writers' ids in roll calls; all others have ended.

## What failed on the way

- A retirement first held 4,096 writers. A heal that had to bring it sent 107 KB, where `OldWritersTest` allows 50. With 1,024 it was 56 KB, so it holds 512.
- The horizon first counted listed *starts*. One machine that is rolled back and forward is listed twice, and two of those would have needed an operator. The copies of a write are under distinct names, so names are counted.
- The first run seemed to cure S10 with every other test unchanged. The simulator's membership did not pass on the members' reports, so no horizon rose and no fence went.
- The scenario `horizon` first missed two of the model's five mistakes in 100 seeds. Repair is quicker than a horizon unless stand-ins cannot reach any home, and a write stays open only while too few disks work. It now draws both.
  No run lost a write for want of the wait in rule 2, since whatever holds a write up also holds up the handover. That mistake is caught by checking the rule itself.

## What was run

`horizon` caught each of the five planted mistakes within 40 seeds. Of 4,000 fresh seeds, one failed, which found [S51](bugs/S51-a-dead-stand-in-keeps-a-write-open.md). That was before the fixes of S51, D60 and D61. A seed takes about 1.5 s of a core.
After those, 10,000 fresh seeds showed no wrong answer, and four failed by faults of the scenario. In 7310002974 and 7310008908 the third missing disk was of a node that had left in doubt. The horizon rightly waited for `down`, which the scenario's operator gave only while a *member* was in doubt.
That change of the operator was checked by a separate model review, by reading. In 7310006107 and 7310009930 only the homes were left, and an episode threw for want of a stand-in. All four pass with the mended scenario.
Of 2,400 more, 7320001954 threw in the workload while no node ran, which is mended too. After that and [D224](bugs/D224-a-crash-passes-for-a-rollback.md), 1,800 more were clean.
`bin/verify state restarts` kills and starts five real nodes 200 times under load, and compares rows, heap, disk and the writers in their ledgers. It takes over half an hour on three cores.
It was run once, before the fix of D61, on three shared cores with 200 writes a second offered to each node. These are a node's means. The check allows the last quarter 15% more than the second, and passed. The third was up to 19% above the second. No run without the horizon was made.

| Restarts | 1 to 50 | to 100 | to 150 | to 200 |
| --- | --- | --- | --- | --- |
| Rows | 1,902 | 2,158 | 2,576 | 2,323 |
| Heap, KB | 28,846 | 30,241 | 30,566 | 30,056 |
| Disk, KB | 3,499 | 4,498 | 5,056 | 4,725 |
| Writers in its ledgers | 4,997 | 6,090 | 7,209 | 6,801 |

## Tests that changed

- Fourteen cases of `LateWritesTest` and `EntityWritesTest` demanded that the rest of an unconfirmed add is merged when its disk returns late. They now demand that none of it is. The cases in which the disk returns before the horizon are unchanged.
- Tests that saw one or two nodes stay listed now see them go, or use three. `GivenUpTest` needed another delay to get two events into one view, which it asserts.
- `noMemberStandsInForAFormerOne` became `noMemberStoresTheWriteOfAFormerOne`, which forbids more.

## Review

A separate model review, by reading, found that the horizon passed three disks that were given up, which is mended ([D60](bugs/D60-the-horizon-passes-three-given-up-disks.md)). It judged the changed tests to be as strict, or gone with their mechanism.
It also found that a crash just after a stale store was renamed forgot to salvage it, which is mended ([S220](bugs/S220-a-crash-forgets-a-stale-store.md)).

## Costs

A node that was removed fetches its whole share again even if it has its disk, and its stale store takes room until it is deleted. Its unconfirmed writes never take effect. A member with a failing disk holds the horizon back, and with it the fences, as it held back their survey before.

## Review

A separate model review read the horizon and the restart with four of five, and then tried them in the simulator. Fresh seeds were clean: 80 of `horizon` and 400 of `membership`.

- D60: three homes that were declared down were passed by the horizon, with no loss on record. Started on their disks, as `down` advises, they were set aside, and an acknowledged write was gone.
- D61: after a power cut, a second start of one of the four left shared state unreadable until the fifth returned.
- The scenario `membership` gave up its history beside two lost disks if any member was absent, where only an absent voter is beyond the assumption. The other changed tests are as strict, or went with their mechanism.
- One suspicion was not tried: taking stock may overtake a write that has been queued for longer than a view takes.

A later model review read the fixes of D60, D61 and W60, the counters (S61) and `@TypeName` (S62). It found no fault in them, but found that the logs lacked the like of D60 ([S223](bugs/S223-a-returning-seat-deletes-the-only-copy.md)).
