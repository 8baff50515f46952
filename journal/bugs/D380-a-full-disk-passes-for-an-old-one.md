# D380. A disk that was full for a whole start passes for an old one

**Found by** the scenario `logs`, once it checked that no loss of logs is recorded within the promise: 10 of 2,400 seeds from 8800000. No release had it.
The seed that first showed an alarm, 8800013, no longer does, not even at the commit that mended [D224](D224-a-crash-passes-for-a-rollback.md).

**How it showed.** Beside two disks that were really lost, the view recorded a loss, which gives a shard's topics a gap.

**Cause.** In nine of the ten, a start could not add itself to the file `starts`, as a new file needs room. It was admitted all the same, so the next start took the folder for one from before it.

**Fix.** That file has a fixed length, and is written in place. A full tmpfs took that and refused the old way; the simulator's full disk now does likewise. Then none of 2,400 seeds had an alarm.
Keeping such a start out of the cluster was rejected: with all disks full, no node could return to delete anything.

**Tests.** `FileDiskTest#overwritingAtTheSameLengthNeedsNoNewFile`. Every scenario with logs now fails on a recorded loss within the promise, unless a group was down to two seats, or membership judged a sound folder to be old. It counts the latter.

**Limit.** A sound folder still cannot prove itself if its disk hung for a whole start, or was full and copies on write. A power cut in that write can damage the file; the saved view is then the only proof. The tenth seed had a folder that was rolled back once and judged old twice, probably since it learned of that only after its admission. That was not traced further.
Each costs a warning and a gap, and only beside two lost disks of five, or one of three.
