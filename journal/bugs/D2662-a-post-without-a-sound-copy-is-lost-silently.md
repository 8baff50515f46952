# D2662. A post without a sound copy is lost, and no loss is recorded

**Found by** a model's test of damaged disks on real nodes.

**How it showed.** One bit of a post changed on two disks, and the third was replaced. The post was gone, and `status` said that all was well.

**Cause.** A repair recorded a loss only if enough seats had lost their stores.

**Fix.** A home writes a gap that no seat has into the file `logs.gaps` before it gives it up. `status` warns of it by name and offsets until `accept-loss`. A read that finds a damaged run now reads again, since its asker would take an empty answer for the whole range.

**Test.** `ChangedBitsStoriesTest#aPostWithNoSoundCopyStaysOnRecordUntilAccepted`.

**Cost.** One more round of the repair for each such gap.

**What lost.** To record the loss in the view would stop the shard and begin new epochs, though no head is in doubt.

**The first fix had two holes,** which a model's test of restores on real nodes found. After a restore, a gap of the earlier era is expected, so it was recorded only if the home knew of damage. That knowledge was in memory, and came a second after the start, so a repair could give the gap up first: three nodes without their volumes lost 54 of 60 posts while `status` was well. A restart forgot it too. Now the batch that discards a run also writes a row `d`, which stays until the log is whole. That costs one read of a row for each repair, and 0.1.0 ignores the row. To set the store aside again would have lost sound posts. Second, a backup without its volumes passed for sound, since no store was set aside. Now short volumes at that start, or a lost post on record, count against it. The tests are `ChangedBitsStoriesTest#volumesThatGoMissingLongAfterARestoreAreOnRecord` and `aBackupWithoutItsVolumesIsSeenToBeDamaged`.

**What is left.** Each node keeps its own list, of 100 gaps at most, and logs the rest. A run of about 32 kB had one checksum, so the post's neighbours went with it until [D2583](D2583-a-damaged-post-takes-its-neighbours.md). CRC32C could locate one changed bit without more sums, but would also "mend" about one in 10,000 larger faults into a wrong text.
