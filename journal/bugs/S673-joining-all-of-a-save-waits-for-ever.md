# S673. Joining `allOf` of a save waits for ever

**Found by** a model's reading of the code.

**How it showed.** `CompletableFuture.allOf(saved.save(x)).join()` never returns in a handler.

**Cause.** A save begins when its handler returns, or when its own future is joined. `allOf` makes a plain future, and calls no method of its arguments.

**Fix.** The wait ends in a crash that names the cause (`DeadlockWatch`). A process is ended if something has combined the future of its unwritten save or publish, and its handler stays for 5 s in one join without a timeout. Nothing of that handler is written.

**What failed on the way.** Beginning the write after a delay, or whenever the thread blocks, would commit half of a handler that only waits for something else, as in S667.
One attempt failed only the future. A model's attempt to break that showed a save that was reported as failed and yet stored, when the handler waited for something else and went on. It was undone.

**Test.** `SavedStateTest#aHandlerThatWaitsForAllOfItsSavesIsEndedAndSavesNothing`, whose handler swallows the failure, and `oneThatWaitsAsLongForSomethingElseGoesOn`. They replace a marked test that expected the join to succeed.

**Cost.** The JDK does not say which future a thread joins. So a handler that combines its save, and then joins an unrelated future for over 5 s, is ended too. Each handler that saves sets and cancels one alarm. Speed was not measured.
