# W781. Unfinished sign-ins fill the heap

**Found by** a model's test of the guards on real nodes, at `3cbd999b`.

**How it showed.** One user's 1,900 sign-ins of 570 KB, each without its last part, exhausted a heap of 1 GB. Strangers with no valid token did that to 512 MB while the identity provider hung.

**Cause.** Each connection was bounded, but their sum was not: headers, half frames, positions, and what came during a token's check. A check also outlived its connection.

**Fix.** `SignInBudget` counts the buffers that are read from a socket until it has signed in. Connections with a good token have a 32nd of the heap, and the others another. Past that, the party that holds the most loses its oldest connection. `Tokens` bounds the bytes of checks under way, apart for keys that have signed a good token.

**Test.** `ServersHeapTest`, `SignInBudgetTest`, `IdentityProviderTest`. All fail with the bounds taken out. The first passed then on two cores, until it demanded that the oldest sign-in makes room before its deadline.

**Cost, and options that lost.** A crowd of very long sign-ins may have to try again. Until its token has been checked, a sign-in of over 8 KiB cannot be told from a stranger's, and is refused if strangers send a whole budget meanwhile. The counter leaves the pipeline at the sign-in, so a post costs nothing more. Making senders wait lost, since real clients would queue behind those that never finish. Dropping the largest connection lost, since many small ones would then displace a real one.
