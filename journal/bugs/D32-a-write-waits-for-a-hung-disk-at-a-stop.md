# D32. A write has its outcome late if its node is stopped while its disk hangs

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** A data folder was frozen, and its node was stopped. The writes that were open had their outcome after 16 s, and not 5 s. Nothing was lost.

**Cause.** The protocols keep the deadlines, and had been halted. What was in flight was failed only after 15 s of waiting for the disk.

**Fix.** If the protocols have not ended a second after their halt, all requests are failed then.

**Test.** `FailingOnAHungDiskTest.aWriteHasItsOutcomeInTimeWhileItsNodeWaitsForItsDisk` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** None.
