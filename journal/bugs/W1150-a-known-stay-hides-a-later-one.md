# W1150. The stay that a client has read hides a later one beyond a cut

**Found by** a model's attempt to break the fix of [W1013](W1013-a-search-beyond-a-cut-passes-for-complete.md) on real nodes.

**How it showed.** A tablet had read all of a room and went away. Its user left, had a second stay during one cut of seven nodes, and joined again during another. Of 97 tablets, 4 got `left` with `rejoined`, and neither the post of the second stay nor a gap.

**Cause.** `Remainder` did without a whole read of the spans if a known one ended at the client's position, or if the session had seen a membership end. Both show in which stay the client stood. Neither shows that there was no later one.

**Fix.** Only a whole read, or the user's own recollection, lets a remainder skip to a join or end without a gap. Otherwise it reads again or gives a gap, as in [W1011](W1011-a-restart-gives-a-gap-for-mere-doubt.md). A read is whole by the rule that releases a new room: it goes by `Absences`, and no longer waits for the horizon, which any restart holds up.

**Test.** `AbsentHomeTest#aSpanThatEndsAtTheClientsPositionHidesNoLaterOne` and the one after it failed without the fix. The shortcut for a membership that the session has seen end has no test of its own. In a rerun on real nodes, 93 tablets got the post and 4 a gap.

**Cost.** If a home of the spans does not answer while three nodes are away, a client that was away during a leave gets a gap, even if it lacks nothing, unless the node can rule a stay out as in [W1101](W1101-new-rooms-get-gaps-after-a-zone-is-lost.md). Where [W1100](W1100-a-new-room-waits-while-a-home-is-dead.md) leaves a wait of about 5 s, it now also holds for a client that had read everything.
