# L7. After a kill the benchmark does not take in the dead node's clients, and its audit blames the system

**Found by** the search for bugs at `fd9fed19`, under the benchmark's load.

**How it showed.** With one client that had about a hundred thousand open posts at the kill, no client came to a survivor, and the audit reported broken promises.

**Cause.** Reading the log searched all of a client's open posts for each one that was concluded. And nothing reported that the thread which reads it had never finished.

**Fix.** The open posts are kept by tag. A thread of the load that is still at work when the run ends is a violation with its own name. The audit's checks are as they were.

**Test.** `ManyOpenPostsTest` and `CrewTest`.

**What failed on the way.** Nothing.

**Cost.** None for the system.

**Review.** By reading only: open posts keep their order, and the one new check can only add a violation.
