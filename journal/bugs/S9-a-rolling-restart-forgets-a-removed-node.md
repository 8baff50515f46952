# S9. A rolling restart makes the cluster forget a removed node, whose old add then undoes a remove

**How it showed.** A node died with an unconfirmed add of a kept process, whose successor removed the element. After a rolling restart the node came back, and so did the element. It also did after 61 minutes without restarts.

**Cause.** Fences waited for a removed node only in the memory of the members that had seen it go, and only for an hour.

**Fix.** Fences wait for the nodes on the agreed list of those that have not handed over, which now has replaced nodes too ([S2](S2-replaced-nodes-that-restart-never-hand-over.md)).
A dead machine stays on that list until an operator acts, so the pile needs a bound. It is one of size: once some member has known of each listed node for an hour, a shard gives up the fences that it has beyond 8,192.
A restart begins that member's hour again, which only keeps fences longer, and no clocks are compared. A store with many fences now opens ([S5](S5-a-store-with-many-fences-never-opens.md)).

**Test.** `LateWritesTest`: `anAddOnARemovedNodesDiskDoesNotUndoARemoveAfterARollingRestart` and `norDoesItAfterMoreThanAnHour`. `ComingBackTest.fencesForANodeThatNeverComesBackStayWithinABound`.
The scenario `entity-writes` waited an hour and then demanded that all fences be gone. It now gives up the listed nodes, and demands the same at once.

**What failed on the way.** Nothing.

**Cost.** While any node is listed, each shard may keep 8,192 fences, and more in the first hour. If every member restarts more often than hourly there is no bound until `down`. The answer to a survey has two more lists. Speed was not measured.

**Left.** After an hour, and beyond 8,192 fences in its shard, a late add counts as concurrent. Without its fence nothing tells it from an acknowledged add, and to drop one of those is the worse error.
`LateWritesTest.norDoesItAfterMoreThanAnHourAndThousandsOfOtherRemovals` shows that, and is expected to fail.
A node that an operator has given up is no longer waited for at all.

**Review.** By reading only: fences for dead machines stay within the bound, but the hour begins again with each newly listed node. So a cluster that loses a machine more often than hourly has no bound either, until `down`. `entity-writes` still demands that all fences go in the end; the hour is now checked by `ComingBackTest` alone.
