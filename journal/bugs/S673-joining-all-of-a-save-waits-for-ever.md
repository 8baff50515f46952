# S673. Joining `allOf` of a save waits for ever

**Found by** a model's reading of the code, and then on real nodes.

**How it showed.** `CompletableFuture.allOf(saved.save(x)).join()` never returned in a handler, and its entity answered nothing more.

**Cause.** A save begins when its handler returns, or when its own future is joined. `allOf` makes a plain future, and calls no method of its arguments.

**Fix.** `StagedFuture`, which `whenDurable()` shares, fails with an explanation if it is still staged after 5 s, has been combined with others, and its handler is blocked on a future. The handler then crashes and saves nothing. Beginning the write instead lost: the handler may be waiting for another future, and half of it would be committed, as in S667. A limit of 5 s for every handler that has saved lost too, since handlers may block.

**Test.** `SavedStateTest#aHandlerThatWaitsForAllOfItsSavesCrashesAndSavesNothing`.

**Cost.** One timer for each handler that saves. A handler that combines its save, and is blocked on some other future 5 s later, sees the save's future fail although the save is then written.
