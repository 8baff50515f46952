# D23. If its disk is replaced under a running node, the view can never be saved again

**Found by** a model review of the operator's tools, by reading.

**How it showed.** Once the folder `membership` was gone, each write to it failed.

**Cause.** It was made only at the start.

**Fix.** `FileDisk` makes its folder before each write, if it is missing. For the store on such a disk, see [L10](L10-a-restart-ends-the-doubt-about-a-disk.md).

**Test.** `FileDiskTest.itsFolderIsMadeAgainOnADiskThatWasReplaced` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** One more look at the folder for each write. The lock and the rest of the data folder come back only with a restart.
