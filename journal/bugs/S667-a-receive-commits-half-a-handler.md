# S667. A `receive` commits half a handler

**Found by** a model's test of processes.

**How it showed.** A handler saved, waited in `receive`, and threw. Its save was kept, without the publish that should have followed.

**Cause.** `receive` wrote all that was staged, as if the handler had ended.

**Fix.** It does so only in a script, which has no other end of a step.

**Test.** `HandlerWritesTest#aReceiveWritesNothing`. `PauseTest#aBlockingReceiveBeginsNothing` replaces a test that demanded the write.

**Cost.** A handler that awaits an answer to what it has saved or published must join that first.
