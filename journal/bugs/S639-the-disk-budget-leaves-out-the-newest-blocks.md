# S639. The disk budget leaves out the newest blocks

**Found by** a model's test on real nodes, at `3cbd999b`.

**How it showed.** With `log-disk-mb=20`, 150 topics accepted 1 MB each.

**Cause.** Only written runs were counted, and a log's newest block is in its head.

**Fix.** The count includes the records in heads, and the blocks that are only in the journal so far. A head's row says whether it is counted, and older rows are counted by the pass that follows a start.

**Test.** `RecordsStoriesTest#theNewestRecordsOfEachLogCountAgainstTheBudgetUntilTheyExpire`.

**Cost.** The mark in the row is part of format 8. The budget is looked at once a second. Strays are not counted: a seat keeps one for each time that it has missed commits of a log.
