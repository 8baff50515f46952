# T661. A step of the clock hides keys from the next owner (partly open)

**Found by** a model's review of the code, and then on real nodes.

**How it showed.** The owner's clock stepped 70 s forward between two bookings, and the owner was killed. A retry of the first, seconds after it, was booked again.

**Cause.** A new owner read keys back until a record's time of day was a minute below the newest.

**Fix.** `RecentKeys` counts the time between two records as 8 s at most, and reads back 99 s where 75 are needed. So a step of any size, or an owner with another clock, costs 8 s of that reserve, and a step back returns them.

**Test.** `RetryKeysTest#aNewOwnerFindsAKeyBehindAStepInTheTimeOfDay`.

**Cost.** A busy topic's opening reads 99 s of keys in place of 60, and no longer stops at 393,216. A quiet one reads the same 16 records, and keeps up to 13 old keys for 75 s.

**What is open.** Each step forward beyond three within 75 s, with none back, takes up to 8 s from the keys that a new owner finds. Seven steps hid keys that were 51 to 54 s old: `RecentKeysTest#andBehindSeven`. The stamps cannot tell a step from a silence, so a fix needs elapsed time in the stored records. That was not tried.
