# S1110. One member that asks for as much ends a removed node's retention

**Found by** a model's attempt to break the fix of [S1054](S1054-a-removed-nodes-retention-ends-too-easily.md) on real nodes.

**How it showed.** Only two nodes of six declared a kind, for a day. One died and was removed, the other was drained, and the rest then declared the kind for 10 s. All ten posts were deleted.

**Cause.** "Each member asks for as much" passed over the members that ask for nothing.

**Fix.** It holds only if every member asks.

**Not changed.** In a second case, two nodes with a day were removed, and one returned with the 10 s that the rest always had. That ended the other's day. It is the last step of lowering a limit on all members, which is meant to end it. The manual now says that one member can be enough.

**Test.** `AskedLimitsTest#andWhileOneAsksForAsMuchAndAnotherForNone` failed without the fix. The case on real nodes then kept all ten posts.

**Cost.** While some member does not declare a kind, a removed node's limit for it stays on record, with its warning, until a `down` or a lowering.
