# S43. An older version does not show a kept process's value under a second key

**Found by** a model review of the fix of [S22](S22-a-fence-erases-a-newer-versions-fields.md), on real nodes. That fix caused it.

**How it showed.** Version 2 added a field to a map's key. One kept process set two entries whose keys differ only in that field. Version 1 showed only the later value, and its `set` erased the other's unknown fields instead of being refused. There was no fault.

**Cause.** Readers merged all rows of one entity into its last one, also those that are stored under different keys.

**Fix.** Only rows that are stored at one place are merged. A reader that shows a row under another spelling of its key marks it so.

**Test.** `SparedValuesTest.valuesUnderKeysThatOnlyTheReaderTakesForOneBothStand` was seen to fail without the fix, for one run and for two. The review's story passes on real nodes.

**What failed on the way.** Nothing.

**Cost.** A late row under another spelling than the later value's is dropped with its unknown fields, as before the fix of S22. That is listed there.
