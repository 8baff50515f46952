# S673. Joining `allOf` of a save waits for ever

**Found by** a model's reading of the code.

**How it showed.** `CompletableFuture.allOf(saved.save(x)).join()` never returns in a handler.

**Cause.** A save begins when its handler returns, or when its own future is joined. `allOf` makes a plain future, and calls no method of its arguments.

**Fix.** **Open.** Beginning the write after a delay, or whenever the thread blocks, would commit half of a handler that only waits for something else, as in S667.

**Test.** `SavedStateTest#aHandlerMayWaitForAllOfItsSaves`, marked.

**Cost.** Only that entity hangs. Nothing is lost.
