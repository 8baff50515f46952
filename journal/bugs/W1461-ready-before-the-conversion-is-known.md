# W1461. A node is ready before it knows of the conversion

**Found by** a model's review. It was in no release.

**Cause.** `/ready` said no only once the node had found memberships of an earlier format. Until that look had succeeded, it said yes.

**Fix.** The chat's and the admin port's `/ready` say no until the node knows that nothing is left to convert.

**Test.** `ConversionTest#aNodeIsNotReadyBeforeItHasLookedForEarlierMemberships`.

**Cost.** A node that starts is ready one read later, and not while the key of the conversion's progress cannot be read.
