# W2572. One answer of the identity provider that never ends stops all sign-ins

**Found by** a model's test of `--jwks` on real nodes, at `ae0fa7da`.

**How it showed.** Once the cache's five minutes were over, no good token signed in on any node. A silent provider was ridden out.

**Cause and fix.** The timeouts held for each read. The fetch kept the cache's lock, and the last keys lie below that. A whole fetch now has 5 s, which is less than the others wait.

**Test.** `IdentityProviderTest#anAnswerThatNeverEndsCountsAsAnOutage`.
