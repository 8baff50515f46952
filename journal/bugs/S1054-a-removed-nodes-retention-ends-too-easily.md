# S1054. A removed node's retention ends too easily

**Found by** a model's attempt to break S830's fix on real nodes.

**How it showed.** All ten posts of a kind were deleted in two cases. In one, only the removed node had declared the kind, and the others later declared a shorter age. In the other, one member lowered its age while the rest kept theirs.

**Cause.** "Each member asks for as much" was true if none asked. And one member could lower "the members' largest" by itself.

**Fix.** The limit stands while no member asks for one. A lowering ends it only if all members that ask for a limit then ask for the same.

**Test.** Two tests of `AskedLimitsTest` failed without the fix. The cases are `canary` and `one-lowers` in `verify/cases/retention`.

**Cost.** None.
