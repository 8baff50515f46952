# T37. The end of a grace suspends a reader that had caught up

**Found by** a reading for other causes of [T36](T36-a-fetch-during-a-move-is-told-of-a-lost-name.md)'s false gap. It has not been seen on real nodes.

**How it showed.** A reader's forwarder was replaced, and the reader caught up with the next at once. When the time for that ran out, it happened to be fetching a later message, and was told `Suspended` and then `Live`.
In the chat that is a needless `gap` for a client whose room moves about 2 s after its user, as can happen in a drain. No post was missed.

**Cause.** `Reader.suspendBehind` promises to suspend the topics that have not caught up since `awaitForwarder`. It suspended those that were behind at that instant.

**Fix.** A cursor notes that it has been up to date since its feed was replaced, and is then passed over. If it falls behind later, it is told by the same deadlines as any live reader.

**Test.** `ReaderStoriesTest#aReaderThatHasCaughtUpWithItsNextForwarderIsNotSuspended` failed without the fix. Its control shows that a reader which has been behind all along is still told.

**What failed on the way.** Nothing.

**Cost.** One flag in each cursor.
