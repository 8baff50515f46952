# S15. A flipped bit in RocksDB's log drops all later commits without a word

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** With one bit flipped in the log, 20 of 200 synced commits were left. With `CURRENT` missing, the second opening had 100 of 200. A cut log or manifest was silent too.

**Cause.** RocksDB takes any bad record in a log or manifest for the torn end that a power cut leaves. And it was told to create a database wherever it found none.

**Fix.** A database is created only in a folder with no log, no table and no mark. After each synced commit its sequence number goes to the file `SYNCED` (`Watermark`), which is synced in turn before the commit is confirmed. So it is never ahead of the log, and never behind what was confirmed. A commit that an opening recovers beyond the mark is marked too. Numbered entries among the commits (`Milestones`) show a hole in the middle. The store is first opened for reading only, and is damaged if it falls short of the mark or has a hole; so finding damage destroys nothing. A torn commit was never confirmed, and is no damage.

**Test.** `DamagedFilesTest`: a flipped bit, a missing `CURRENT`, a cut and a deleted log, a manifest cut at many lengths, a torn commit, a flipped bit in the last commit before a power cut, and a commit that is recovered beyond the mark. The last two failed while the mark was not synced. No power is cut: the test asks the kernel whether each write of the mark is synced, and sets the mark back if not.

**What failed on the way.** The mark alone missed a cut manifest, since the log after the forgotten table still reaches it. That is why there are milestones. At first the mark was not synced, so after a power cut damage to the last commits still looked like a torn one. The two syncs cannot run side by side: a mark that got ahead would make a torn commit look like damage, on all three homes at once.

**Cost.** Format: one more file, and up to 1,024 small entries. Each commit takes two syncs: alone, a commit of 1 KB took 0.56 to 0.64 ms where it had taken 0.30 to 0.34 ms. The writes of a turn share them. A whole node was not measured. The log is read twice at a start. A folder that is copied file by file while its node runs may now be found damaged.

**Review.** No sound store was judged damaged, and no synced commit was lost, in 361 kills with signal 9, in 1,117 copies of the folder of a frozen writer (both also during openings), or in 220 failures on a full disk. Nor was one with unreadable files, too few file descriptors, or what a power cut may leave: zeros or rubbish after the log or manifest, an empty or zeroed mark, a stray log or table. No power was really cut. By reading, a backup that is copied over a newer folder mixes the files of both, so operations.md now says to replace it whole.
