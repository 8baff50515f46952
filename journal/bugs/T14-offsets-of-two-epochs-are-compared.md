# T14. `Reader.follow` compared the offsets of two epochs

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** A topic that was joined again in a new epoch began with a gap, though nothing had been published.

**Cause.** `LeftTopics` preferred the position with the greater offset, whatever its epoch.

**Fix.** It compares offsets of different epochs only if they begin at the time of day, and otherwise begins at the limit.

**Test.** `ReaderStoriesTest`.

**What failed on the way.** With `FROM_ONE` nothing says which of two epochs is later, so the first fix left a case, which the review closed.

**Cost.** With `FROM_ONE`, a topic that is joined again in another epoch begins with a fetch.

**Review.** A reader that had read on into an epoch after its new limit's got a gap and that epoch's messages again, and from a stale feed also those of its limit's epoch. `ReaderStoriesTest#aReaderThatHasReadOnIntoALaterEpochThanItsLimitsRepeatsNothing` showed both. Such a cursor now remembers how far the reader had come, believes only the owner, and goes on from there if that is the present epoch.
