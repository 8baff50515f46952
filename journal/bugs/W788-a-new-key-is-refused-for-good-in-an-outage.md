# W788. A token with a new key gets 4001 while the identity provider is down

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** The provider signed with a new key, and answered 503 for 2 s. A client with that token ended for good.

**Cause.** A failed fetch gives the last keys, and a key that was not among them counted as bad.

**Fix.** After a failed fetch, an unknown key leaves the token undecided, which is 1013.

**Test.** `IdentityProviderTest`.

**Cost, and options that lost.** A token with a made-up key also gets 1013 during an outage.
