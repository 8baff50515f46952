# S631. An owner's slow clock ages new messages

**Found by** a model's review of the log's assumptions, on real nodes, at `3cbd999b`.

**How it showed.** One node of five had its clock 25 hours behind. The five messages that it accepted were deleted from all disks within seconds.

**Cause.** A block was stamped by its holder's clock alone.

**Fix.** A stamp is never behind [the time that most nodes confirm](../who-may-delete.md). A clock that is ahead is corrected too, within about a second.

**Test.** `RetentionStoriesTest#aHolderWhoseClockIsBehindDoesNotAgeItsRecords` and `#aHolderWhoseClockIsAheadDoesNotKeepItsRecordsLonger`.

**A wrong first fix.** It let a clock pass if most clocks had reached it. With two of five unheard, the slow one passed by itself. Scenario `records` found that, with the seed 7290942371, and `AgreedTimeTest` shows it.

**Cost.** Each node asks each other for the time every 10 s. A commit reads the steady clock once more.
