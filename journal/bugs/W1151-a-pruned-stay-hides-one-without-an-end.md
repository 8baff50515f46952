# W1151. Once an earlier stay is pruned, one without an end passes for told

**Found by** a model's attempt to break the fix of [W1010](W1010-a-second-stay-without-an-end-passes-for-told.md) on real nodes.

**How it showed.** A laptop saw a stay without posts and went away. Its user made 205 other leaves and joined that room again. A post was made, and the user was removed while the room was out of reach. All 10 such laptops got neither the post nor a gap.

**Cause.** A span without an end is doubted only if the room has an earlier one, which may have left the client at the same position. `Pruning` kept nothing of a stay without posts, and only one mark of two stays.

**Fix.** A room that has no mark keeps its last empty span, if the 600 marks leave a place. A mark without an end keeps one earlier span beside it. If a user has spans of 600 rooms or more, so that one may have been forgotten, every span without an end is doubted.

**Test.** `UnseenMembershipsTest#andOneThatBeganWhereAnOldEmptyStayHadLeftTheClient` and the one after it failed without the fix. `PruningTest` has the bound. In a rerun on real nodes, all 10 laptops got the gap.

**Cost.** Stays without posts now count towards a user's 1,000 spans, and each mark without an end may add one. The gap that W1010 repeats at each search no longer ends when the spans are pruned, but only when the client reads further in the room or the mark goes. Empty spans that were pruned before this fix are gone.
