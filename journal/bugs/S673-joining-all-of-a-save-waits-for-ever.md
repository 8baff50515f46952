# S673. Joining `allOf` of a save waits for ever

**Found by** a model's reading of the code.

**How it showed.** `CompletableFuture.allOf(saved.save(x)).join()` never returns in a handler.

**Cause.** A save begins when its handler returns, or when its own future is joined. `allOf` makes a plain future, and calls no method of its arguments.

**Fix.** **Open.** Beginning the write after a delay, or whenever the thread blocks, would commit half of a handler that only waits for something else, as in S667. One attempt failed the future after 5 s if its handler was blocked and something combined it. A model's attempt to break that showed a save that was reported as failed and yet stored, when the handler waited for something else. A wrong answer is worse than the hang, so it was undone.

A second attempt ended the process instead, if something had combined the future and the handler stayed in one join for 5 s. The JDK does not say which future a thread joins, so it also ended correct handlers ([S1034](S1034-a-slow-request-ends-a-handler.md)). And it missed a handler that passes its save on to a future of its own, as by `save.thenAccept(own::complete)`, and joins that. It was undone too.

**Test.** `SavedStateTest#aHandlerMayWaitForAllOfItsSaves`, marked.

**Cost.** Only that entity hangs. Nothing is lost.

**Also open.** A save that its handler joins is written at once, so a later throw does not undo it.

**Other ways,** worked out and not built. `allOf` is static and reads its arguments' private fields, so no subclass sees it. To learn whether the blocked thread waits for a dependant of the save, one must walk the JDK's private stack of completions with `Unsafe`, which is due for removal, and that still misses `thenAccept(own::complete)`. If `save` returned a `CompletionStage`, its `toCompletableFuture()` could begin the write. But that breaks every program of 0.1.0 that joins a save, and commits half of a handler that only combines its save.
