# S240. After a loss, a sweep writes over the only copy of a save

**Found by** a separate model review of [the sweeps](../blocks-and-pages.md#dropping-heads), by reading, before any release had them.

**How it showed.** Seats that had lost a shard's logs swept it, so every name that they did not know counted as emptied. A disk that came back with the only copy then took that for newer.

**Fix.** A shard is not swept while its loss is on record and not accepted.

**Test.** `SweepStoriesTest#noSweepWritesOverTheOnlyCopyWhileALossIsNotAccepted`.
