# W957. A connected client is not told of a stay during its node's pause

**Found by** a model's attempt to break the chat's fixes on real nodes. `3cbd999b` has it too.

**How it showed.** A laptop's node was paused for 7 s. Meanwhile its user joined a room elsewhere, a post was made, and the user left. Of 200 such laptops, 176 got neither the post nor a gap.

**Cause.** A session learns of memberships from lists of its user's rooms, and a stay between two lists is in neither. It searched for such stays only at its sign-in. Any delay of the next list will do: a pause, a cut, a crash of the forwarder or a late subscription.

**Fix.** The end of each membership is revoked, so a node either hears of it or has no lease that covers that time. The forwarder compares the ends that it has heard of with those that its lists have shown (`ListedEnds`). If one is left over, or the lease has a hole, its sessions search as at a sign-in, and new rooms wait for that. They also search after every interruption and every crash of the forwarder. A leave that is written only at a later try is now revoked too. As at a sign-in, only a client that sends `left` is told.

**Test.** `StayBetweenListsTest`, and the case `stay-in-pause` of `verify/cases/members`.

**Cost.** One agreed read for each session after such an event, which is put off while the node is behind. The news of an end has one more number, and a forwarder one more object.
