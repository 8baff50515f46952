# S44. A value that a kept process has overwritten comes back beside another writer's

**Found by** a model review of the fix of [S22](S22-a-fence-erases-a-newer-versions-fields.md), on real nodes. That fix caused it.

**How it showed.** A kept process set a register beyond a cut, and set it again from an older version on the homes' side. Then another writer set it, or cleared and set it. At the heal the first value came back, with its stale fields.

**Cause.** The fence spared the late row for its unknown fields. Readers hide such a row only beside a later one of its entity, and the other writer had replaced that.

**Fix.** A store keeps a spared row only while a later row of its entity lies at its place, or has yet to arrive. It remembers these rows, also over a restart, and checks each again when that later row goes (`Spared`).

**Test.** `SparedValuesTest.theEarlierValueDoesNotComeBackBesideAnotherWriters` and three tests of `SparedTest` were seen to fail without the fix. The review's stories pass on real nodes.

**What failed on the way.** Nothing.

**Cost.** The late row's unknown fields go with it, as before the fix of S22. That is listed there.

**The bound.** At first a store remembered at most 1,024 such rows in a shard, and of 1,025 one came back. The bound is gone.
Only fences of format 6 and before spare rows, and only rows older than themselves, so no write adds to their number. `SparedTest#overAThousandLateRowsGoToo` failed with the bound.
