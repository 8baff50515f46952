# D2433. Edits make a run grow until its homes run out of memory

**Found by** a model's test of the store on real nodes. Small messages were replaced by ones of 4 MB. Each edit took longer than the last, and at the 24th two of three nodes exited.

**Cause.** A run was rewritten as one, however far it had grown, so each edit read and wrote all earlier ones of its run.

**Fix.** `RunRows.rewrite` splits what it writes at the usual size of a run. A block cannot be split, since repairs and old nodes know it by its offsets, and it must fit into one frame. So an edit is rejected if it would make its block larger than a commit may be, which is 21 to 68 MiB by the heap. One that is no longer than the message always passes.

**Tests.** `RevisionsTest#anEditCostsNoMoreForTheEditsOfItsNeighbours` and `#editsCannotMakeOneWriteLargerThanAWriteMayBe`.
