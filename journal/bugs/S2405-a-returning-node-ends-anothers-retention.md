# S2405. A node that returns with a lower limit ends that of another removed node

**Found by** a run of the case `retention/other-returns` on real nodes, which also shows it at 0.1.0.

**How it showed.** Two nodes asked for a day and the rest for ten seconds. Both were removed, and one came back with ten seconds. All ten posts were deleted, although the other's day was still on record.

**Cause.** The node rejoined with its old record, so its new limit counted as the members' joint lowering ([S1054](S1054-a-removed-nodes-retention-ends-too-easily.md)).

**Fix.** A lowering ends a removed node's limit only if no member had asked for as much.

**Test.** `AskedLimitsTest#butNotWhenOneThatAskedForAsMuchGoesBackToTheOthers`, and that case.

**Cost.** If a node is removed in the middle of a deploy that lowers a limit, its limit holds until `down`, as the log's warning says.
