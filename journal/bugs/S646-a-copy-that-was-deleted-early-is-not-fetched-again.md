# S646. A copy that was deleted early is not fetched again

**Found by** a model's review of the log, as a part of S241.

**How it showed.** A seat had deleted blocks that the others still kept. When those two were lost, the records were gone.

**Cause.** A seat counts what it has deleted as not missing. One wrong clock cannot cause that since S241's second fix, but folders of format 7 may be in that state.

**Fix.** After its first merge of a shard, a home asks the other homes for the lowest block that it has deleted of each log, and for the newest if that is empty. If one keeps it, the home lowers its floor, and the usual repair fills the gap. It compares again after each merge until all homes have answered.

**Test.** `RecordsStoriesTest#aCopyThatWasDeletedEarlyIsFetchedAgain` failed before, in each of its four cases.

**Cost.** Once for each start, a home reads the first run of every log, and asks the other homes about each log that has expired records. A log that gets blocks back is read through once. Not measured.

**Undone** by [S2401](S2401-a-withdrawn-text-returns.md), together with its test, since it brought withdrawn texts back. No seat deletes early any more.
