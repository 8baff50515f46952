# W2520. A backup misses read marks that are on their way to their records

**Found by** a model's test of restores on real nodes (`verify/cases`: `restores/restore-loses-marks`).

**How it showed.** 5,000 users marked a room, and all got `done`. `status` said `All is well`, and six nodes got snapshots within 20 s. The restored cluster lacked about 300 marks, and nothing warned.

**Cause.** A node that is behind confirms a mark from the mark log, and moves it to the user's record later. The early copies lacked the record, and a late one had the log's raised export mark. `status` knew only of shared state that is on its way.

**Fix.** An application tells `status` of such moves with `Node.beforeBackup`. The chat asks the disks which of the log's topics keep a message, so one without an owner counts too. Their keepers answer once all marks so far are written. Under load something is always on its way, so `status --wait` waits only for what was confirmed before it began. That compares no two clocks.

**Options that lost.** Keeping logged marks for longer than a backup takes, and exporting them again in a new era: the manual puts no bound on a backup's time, and the log would keep and bring back the marks of erased users. Counting what the writers have in memory misses a topic whose owner has died. Waiting until the log has expired passed its test, but on six real nodes the last message could still be read after 200 s.

**Cost.** A `status` without problems reads 64 heads, and takes up to 2 s while the log is in use. `status --wait` then waits for the backlog, also in a rolling restart. A keeper of 0.1.0 answers at once, so this holds only once all nodes are upgraded.

**Tests.** `MarkLogTest#aBackupWaitsUntilTheyAreInTheirRecords` and `BeforeBackupTest`.
