# T661. A step of the clock hides keys from the next owner

**Found by** a model's review of the code, and then on real nodes.

**How it showed.** The owner's clock stepped 70 s forward between two bookings, and the owner was killed. A retry of the first, seconds after it, was booked again.

**Cause.** A new owner read keys back until a record's time of day was a minute below the newest.

**First fix.** `RecentKeys` counted the time between two records as 8 s at most. Seven steps still hid keys, and it caused [T683](T683-expired-keys-are-read-back.md).

**Fix.** Each node watches its stamps against its steady clock. A stamp is even if that clock vouches for the time since the log's last records, and odd if not (`Stamps`). Only the time before even stamps counts towards a key's age. A field for the elapsed time lost: it would have changed every stored block.

**Test.** `RecordsStoriesTest#keysAreFoundBehindAnyNumberOfStepsOfAllClocks` has 20 steps, with and without a move at each, and failed before. Also `RecentKeysTest` and `RetryKeysTest#aNewOwnerFindsAKeyBehindAStepInTheTimeOfDay`.

**Cost.** A stamp may be 1 ms ahead. Half of the stamps of earlier releases are odd by chance, so about twice as many of their keys are read. A silence that ends within 75 s of a node's start or of a step does not count, so the keys before it are read back too. [T1021](T1021-keys-that-are-read-back-have-no-bound.md) bounds the heap that they take.
