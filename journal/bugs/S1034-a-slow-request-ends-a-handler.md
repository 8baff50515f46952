# S1034. A slow request ends a handler that has combined its save

**Found by** a model's attempt to break a fix of [S673](S673-joining-all-of-a-save-waits-for-ever.md) on real nodes. `3cbd999b` does not have it.

**How it showed.** A handler gave `allOf` of its save a callback, and then made a blocking `HttpClient.send` that took 7 s. It crashed after 5 s, in 2 of 2 runs.

**Cause.** That fix took any long wait for a future for the deadlock, also one inside a library.

**Fix.** It is undone.

**Test.** `SavedStateTest#oneThatCombinesItsSaveMayWaitLongForSomethingElse`.

**Cost.** S673 is open again.
