# N16. `sendTracked` and `whenDown` of a name never complete if the node is closed while they wait

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** Both futures were still open 12 s after `close()`.

**Cause.** A lobby waited for a search and an alarm, and both had stopped with the node.

**Fix.** Closing fails all that is in a lobby with `SHUTDOWN`. A later search fails at once, as before.

**Test.** `ClosingWithSendsWaitingTest`.

**What failed on the way.** Nothing.

**Cost.** None known.

**Review.** By reading, nothing was found.
