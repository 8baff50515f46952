# T11. A reader without a forwarder stayed live

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** A page came between `awaitForwarder` and `suspendBehind`. The reader was never suspended, and got nothing more.

**Cause.** The page marked the cursor as caught up, and `isBehindUntold` did not ask whether it had a feed.

**Fix.** It asks.

**Test.** `ReaderStoriesTest`.

**What failed on the way.** Nothing.

**Cost.** None.

**Review.** By reading; nothing was found.
