# W1854. An erasure that a proxy has held takes later posts

*Open.* **Found by** reading.

**Cause.** A node cannot tell a request that a proxy has held, or whose abandonment it hides, from one that is still wanted. Such an erasure, edit or change of retention can run after its repeat was answered. By reading, so can one step of an erasure that was under way when its caller closed the connection, or whose answer had timed out.

**A cure** needs a bound in the request, such as a position through which to erase, and a `Reviser.clear` that takes one.

**Test.** `LateErasureTest#anErasureThatAProxyHasHeldSparesLaterPosts`.
