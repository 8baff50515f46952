# S40. A home that comes back removes a kept process's entries that nobody removed

**Found by** a model review of the fixes of shared state, on real nodes.

**How it showed.** All four nodes ran one version, and one was killed or cut off. A kept process added `Uid(0)` to `Uid(3)` to one room of a map. It was moved, removed another room, and removed `Uid(0)`. All was acknowledged. When the node was back, the other three were gone from all homes. Plain `set`s under keys with an optional record did the same.

**Cause.** It came with the second fix of [S25](S25-a-late-add-of-another-version-undoes-a-remove.md), the lens. A lens listed only the fields of the records in one place, and a home took all other fields for unknown to that run. It also tried each lens of a run with each fence of that run.
So the lens of the room's key made every `Uid` look like `Uid(0)`, and the fence over that covered each row that a repair brought.

**Fix.** The lens is undone, with its hidden row and its second search.

**Test.** `UnrelatedKeysTest`. Both of its tests were seen to fail with the lens. The run on real nodes now loses nothing, after a kill and after a cut.

**What failed on the way.** Nothing. The lens that S25 has now is part of one fence, and strips only the types that it lists. That page argues why it makes nothing equal which the remover tells apart.

**Cost.** Until that lens, the cases of S25 with a field that the remover lacks were open again.
