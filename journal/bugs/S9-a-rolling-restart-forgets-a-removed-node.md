# S9. A rolling restart makes the cluster forget a removed node, whose old add then undoes a remove

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** A node died with an unconfirmed add of a kept process, whose successor removed the element. After a rolling restart the node came back, and so did the element. It also did after 61 minutes without restarts.

**Cause.** Fences waited for a removed node only in the memory of the members that had seen it go, and only for an hour.

**Fix.** Fences wait for the nodes on the agreed list of those that have not handed over, which now has replaced nodes too ([S2](S2-replaced-nodes-that-restart-never-hand-over.md)).
No fence goes while any node is on that list, however many there are. A store with many fences now opens ([S5](S5-a-store-with-many-fences-never-opens.md)).

**Test.** `LateWritesTest`: `anAddOnARemovedNodesDiskDoesNotUndoARemoveAfterARollingRestart`, `norDoesItAfterMoreThanAnHour` and `norDoesItAfterMoreThanAnHourAndThousandsOfOtherRemovals`, which each failed before.
`ComingBackTest.fencesForANodeThatNeverComesBackStayUntilItIsGivenUp`. The scenario `entity-writes` gives up the listed nodes, and then demands that all fences go.

**What failed on the way.** The first fix had a bound: after an hour, a shard gave up the fences that it had beyond 8,192. The add could then undo the remove again, so the bound was taken out.

No bound can be right while the returning disk is taken in. It may hold an add of any element. Take two histories in which a kept process has removed different elements, and which a shard of bounded size remembers alike.
The same late add must be dropped in one and kept in the other. To drop all that the disk brings would lose acknowledged writes if it has their only copies.

**Cost.** While any node is listed, a hidden row stays on disk for each element that a kept process has removed, and each register that one has set. Doing so again adds none.
`status` warns for so long, and `bin/troupe down` ends it. A node that an operator has given up is no longer waited for, and nor is one that 1,000 later ones have pushed off the list.

**Mended since** by [the horizon](../the-horizon.md). The proof above assumes that the returning disk is taken in, and with one or two missing it need not be. Fences now go without `down`.
While three are missing together the proof stands, and fences wait. `ComingBackTest` has both: `fencesGoOnceTheHorizonHasPassedTwoNodesThatNeverComeBack` and `butTheyStayWhileThreeAreMissing`. They replace its two tests of S9.

**Still open.** `ComingBackTest#removedElementsLeaveNothingBehindThoughThreeDisksAreMissing` is marked: 10,000 removals leave 30,000 rows. By the proof above, to drop them would risk an acknowledged write or a remove.
