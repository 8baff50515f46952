# S953. A script that an entity runs never writes its saves

**Found by** a model's test of the core on real nodes. The fix of [S667](S667-a-receive-commits-half-a-handler.md) caused it.

**How it showed.** An entity called a script's `run` in a handler, as the error of `become` advises. The saves that it made between receives were never confirmed, and a restart lost them.

**Cause.** `receive` wrote only in a process that had been spawned as a script, which no entity is.

**Fix.** If something is unwritten, `receive` also looks for a script on the stack. A count of receives cannot tell a script's first step from half a handler.

**Test.** `HandlerWritesTest#butItDoesInAScriptThatAHandlerRuns`.

**Cost.** A walk of the stack for each such write.
