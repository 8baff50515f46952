# S241. One seat with a wrong clock makes a reader skip records

**Found by** a separate model review of [the blocks](../blocks-and-pages.md), by reading, before any release had them.

**How it showed.** A seat whose clock was far ahead had deleted its blocks, and said so. If the other seats took over 250 ms to answer, a reader or a repairing home believed it.

**Fix.** A slow seat is passed over only if two say that the records are gone.

**Test.** `RecordsStoriesTest#oneSeatWhoseClockWasAheadDoesNotHideWhatSlowSeatsHave`.

**What that left.** One seat was still believed if no other with the records was in reach, and it never fetched its copies again. A model's test on real nodes set five clocks ahead in turn, and lost all copies.

**Second fix.** A seat deletes only by [a time that most nodes' clocks have passed](../who-may-delete.md), so a wrong clock costs no copy.

**Its tests.** `RetentionStoriesTest#clocksThatAreAheadInTurnDeleteNothing` and `#theLastSeatInReachDeletesNothingByItsOwnClock`.
