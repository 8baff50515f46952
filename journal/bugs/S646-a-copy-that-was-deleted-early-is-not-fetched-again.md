# S646. A copy that was deleted early is not fetched again

**Found by** a model's review of the log, as a part of S241.

**How it showed.** A seat had deleted blocks that the others still kept. When those two were lost, the records were gone.

**Cause.** A seat counts what it has deleted as not missing. One wrong clock cannot cause that since S241's second fix, but folders of format 7 may be in that state.

**Fix.** None yet. A home would have to compare its floor with the others' after a merge.

**Test.** `RecordsStoriesTest#aCopyThatWasDeletedEarlyIsFetchedAgain`, marked.

**Cost.** None.
