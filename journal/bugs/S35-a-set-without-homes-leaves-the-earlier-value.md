# S35. A kept process's `set` without homes leaves its earlier value under another spelling

**Found by** a model review of shared state, on real nodes.

**How it showed.** A kept process set an entry under a record to A, and moved to another version. While the key's homes were cut off it set B, which was acknowledged. After the heal the entry held both.

**Cause.** Without a home there is no search, so the other [spelling](S11-changed-records-as-elements-and-keys.md) got no fence.

**Fix.** A run's first `set` or `overwrite` under a record is refused unless a home has answered, as that of a record is since [S22](S22-a-fence-erases-a-newer-versions-fields.md). Its later ones need no home, and write where the last one did.

**Test.** `SpellingsTest#anEntitysFirstSetUnderARecordWaitsForAHome`, which was seen to fail without the fix, and `itsLaterOnesReplaceThatWithoutAHome`.

**What failed on the way.** Nothing.

**Cost.** Availability: on a side without the key's homes, a kept process cannot write such an entry for the first time in its run, upgrade or not.
