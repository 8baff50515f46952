# T33. A complete list counts a subscriber twice that has moved between two answers

**Found by** a model review of the chat, on real nodes.

**How it showed.** A node was drained while one link stalled for a second at a time. Lists that were called complete gave a `total` of 373 to 377 for a room of 300.

**Cause.** The old node answered at once. The new one got the question a second later, when the subscribers had moved there. The totals were added up.

**Fix.** A name that two nodes give is counted once, unless both still have it in a last round. If a node has more names than the limit lets it give, a repeat may be hidden. Then a last round asks who has moved or crashed since, and the list is complete only if nobody has.

**Test.** `ListingInARecoveryTest#oneWhoMovesBetweenTheAnswersOfTwoNodesIsCountedOnce` and `#norIsItCountedTwiceInACompleteListThatIsTooShortToNameIt` failed before. In one run of the story on real nodes, every list said 300.

**What failed on the way.** At first every repeated name was counted once, which caused [T35](T35-equal-local-names-are-counted-once.md).

**Cost.** One more round trip to each node, without names, if two nodes have subscribers and one has more than the limit. Not measured.
