# S34. Removes of records whose constructor fills in a field run one at a time

**Found by** a model review of shared state, on real nodes.

**How it showed.** With one version and no fault, 371 of 1,000 removes that were made at once ended as `Unknown`, and adds of other elements were held up or refused.

**Cause.** It came with the first fix of [S25](S25-a-late-add-of-another-version-undoes-a-remove.md). Each foreseen spelling was removed by a write of its own, which waited for all other writes of the key.

**Fix.** That of [S32](S32-a-remove-in-onstop-ends-unknown.md). And spellings are foreseen only for a kept process, since no other writer leaves a fence.

**Test.** `SpellingsTest#removesOfRecordsWithAFilledInFieldRunSideBySide`, which was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** None.
