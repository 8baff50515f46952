# S51. A stand-in that dies before its announcement keeps a write open for ever

**Found by** the scenario `horizon`, in one of its first 2,000 seeds (101802).

**How it showed.** After one restart beside full disks, the horizon never rose.

**Cause.** A stand-in had stored a copy while a home was still expected to answer, and then died. When no home answered, the writer sent the copy to it again, to have it announced. That batch was never answered, and no end of a stream came to clear it.
So the writer never said that its writes had arrived. Before the horizon, that kept all fences until the writer restarted.

**Fix.** A copy on a node that has gone is dropped when it would have to be announced.

**Test.** `StrandedWritesTest#aStandInThatHasDiedDoesNotKeepAWriteOpenForEver`.

**Cost.** None.
