# S15. A flipped bit in RocksDB's log drops all later commits without a word

**How it showed.** With one bit flipped in the log, 20 of 200 synced commits were left. With `CURRENT` missing, the second opening had 100 of 200. A cut log or manifest was silent too.

**Cause.** RocksDB takes any bad record in a log or manifest for the torn end that a power cut leaves. And it was told to create a database wherever it found none.

**Fix.** A database is created only in a folder with no log, no table and no mark. After each synced commit its sequence number goes to the file `SYNCED` (`Watermark`), which is not synced itself and so is never ahead. Numbered entries among the commits (`Milestones`) show a hole in the middle. The store is first opened for reading only, and is damaged if it falls short of the mark or has a hole; so finding damage destroys nothing. A torn commit was never synced, and is no damage.

**Test.** `DamagedFilesTest`: a flipped bit, a missing `CURRENT`, a cut and a deleted log, a manifest cut at many lengths, and a torn commit.

**What failed on the way.** The mark alone missed a cut manifest, since the log after the forgotten table still reaches it. That is why there are milestones.

**Still open.** After a power cut the mark may be behind by what the system had not written back. Damage to just that end of the log still looks like a torn commit.
`DamagedFilesTest#soIsAFlippedBitInTheLastCommitBeforeAPowerCut` sets the mark back, finds 199 of 200 synced commits with no error, and is marked as expected to fail.

**Cost.** Format: one more file, and up to 1,024 small entries. A write of 16 bytes for each commit, and the log is read twice at a start. Not measured. A folder that is copied file by file while its node runs may now be found damaged.

**Review.** No sound store was judged damaged, and no synced commit was lost, in 361 kills with signal 9, in 1,117 copies of the folder of a frozen writer (both also during openings), or in 220 failures on a full disk. Nor was one with unreadable files, too few file descriptors, or what a power cut may leave: zeros or rubbish after the log or manifest, an empty or zeroed mark, a stray log or table. No power was really cut. By reading, a backup that is copied over a newer folder mixes the files of both, so operations.md now says to replace it whole.
