# S241. One seat with a wrong clock makes a reader skip records

**Found by** a separate model review of [the blocks](../blocks-and-pages.md), by reading, before any release had them.

**How it showed.** A seat whose clock was far ahead had deleted its blocks, and said so. If the other seats took over 250 ms to answer, a reader or a repairing home believed it.

**Fix.** A slow seat is passed over only if two say that the records are gone.

**Test.** `RecordsStoriesTest#oneSeatWhoseClockWasAheadDoesNotHideWhatSlowSeatsHave`.

**Limit.** One is still believed if no other that has them is in reach. Otherwise two dead homes could not be replaced.
