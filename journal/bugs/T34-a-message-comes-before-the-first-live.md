# T34. A reader that begins now gets messages before its first `Live`

**Found by** the simulator: `topics`, seed 7017, with 6 nodes and 120 s. Later changes have shifted that schedule.

**How it showed.** A `Reader` with `From.now()` and a limit was told `Suspended`. Three seconds later it got 15 messages, and only then its first `Live`. It had no position for them to follow.

**Cause.** Outside its limit's epoch such a reader asks the owner where to begin. If it was suspended when the answer came, it took that position but could not turn live. Its next fetch then replayed from there.

**Fix.** A start holds only once the reader has been told `Live` there. Otherwise the cursor drops it, and begins anew (`Cursor.dropUntoldStart`).

**Test.** `CursorTest#aReaderThatBeginsNowGetsNoMessageBeforeItIsLive` and `#norDoesItFetchAnyBeforeThen` failed before. The seed fails on the commit that showed it, and passes there with this fix alone.

**What failed on the way.** Nothing.

**Cost.** One more request for the head in that case.
