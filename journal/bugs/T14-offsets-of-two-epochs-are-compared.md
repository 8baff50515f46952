# T14. `Reader.follow` compared the offsets of two epochs

**How it showed.** A topic that was joined again in a new epoch began with a gap, though nothing had been published.

**Cause.** `LeftTopics` preferred the position with the greater offset, whatever its epoch.

**Fix.** It compares offsets of different epochs only if they begin at the time of day, and otherwise begins at the limit.

**Test.** `ReaderStoriesTest`.

**What failed on the way.** With `FROM_ONE` nothing says which of two epochs is later. A reader that had read on into an epoch after its new limit's gets a gap, and that epoch's messages again.

**Cost.** None.
