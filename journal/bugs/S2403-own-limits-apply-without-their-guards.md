# S2403. A topic's own limits delete unexported messages and young keys while a member is unheard

**Found by** a model's reading of the log, and by its tests of joins, restarts and partitions on real nodes.

**How it showed.** Topics with an age of their own waited for their archive. A node joined, and all 200 posts were deleted before their export. In the same window retries were published twice, also those of erased posts after a partition.

**Cause.** Until all members had spoken of a kind, its rule was `KeptLimits.ALL`, which has no guard for keys or for the export. A topic's own limits and its cut applied on top of that.

**Fix.** That rule keeps the guards which any voice or the view has.

**Test.** `ExpiryStoriesTest#anAgeOfItsOwnDeletesNothingUnexportedWhileAMemberIsAwaited` failed before.

**Cost.** None.
