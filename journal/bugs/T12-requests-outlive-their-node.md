# T12. `head()` and `subscribers()` never ended if their node was closed

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** 15 s after `close()`, both futures were still open.

**Cause.** Only an alarm would have ended them, and a closed clock drops its alarms.

**Fix.** The service keeps the open requests, and fails them when it is closed.

**Test.** `TopicsOfAClosingNodeTest`.

**What failed on the way.** Nothing.

**Cost.** One entry in a set for each open request. Speed was not measured.

**Review.** By reading; nothing was found.
