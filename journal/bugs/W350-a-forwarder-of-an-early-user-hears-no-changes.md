# W350. The forwarder of a user from format 2 hears no changes

**Found by** reading the new forwarder. It was in no release.

**How it showed.** If a sign-in came before its user's rooms had been converted from format 2, its sessions were not told of later changes that were made elsewhere.

**Cause.** The forwarder's subscription met a set where it expected a map, and ended.

**Fix.** A forwarder that gets its first list from the user, without a word from its subscription, subscribes again if that has failed.

**Test.** `EarlyMembershipsTest`.
