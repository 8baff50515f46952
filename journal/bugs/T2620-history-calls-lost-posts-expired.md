# T2620. History calls lost posts expired

**Found by** a model's attempt to break the fix of D2662, on real nodes.

**How it shows.** The volumes with a topic's oldest posts go missing on all its nodes. History says `expired` and not `lost`, although no post was near its limits, and although `status` names the loss. 0.1.0 said neither.

**Cause.** `Histories` takes any missing beginning for an expired one.

**Why it is open.** No fix has been tried.

**Test.** `OpenBugsTest#historyDoesNotCallLostPostsExpired` is marked. It runs the case `open/lost-is-called-expired` on real nodes.
