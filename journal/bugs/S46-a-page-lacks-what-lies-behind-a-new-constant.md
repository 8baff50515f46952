# S46. A page lacks elements under another version's key, if the first there has a new constant

**Found by** a model review of the fix of [S42](S42-a-new-constant-makes-a-collection-unreadable.md), by reading. That fix caused it.

**How it showed.** In the simulator, a newer version stored two elements under a key with a new field. The first had a new enum constant. The older version's page of that entry succeeded, where it should have failed and asked for a whole read.

**Cause.** A page looks at one row under each other spelling of its key. If that row was hidden, the spelling seemed empty.

**Fix.** If no first row is shown, those spellings are read whole.

**Test.** `NewConstantsTest.aPageDoesNotLackWhatLiesBehindThemUnderAnotherVersionsKey` was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** While another spelling holds only hidden elements, each page reads them all.
