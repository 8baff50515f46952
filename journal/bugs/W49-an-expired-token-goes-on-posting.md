# W49. A connection goes on posting after its token has expired

**Found by** trying ordinary deployments on real nodes, at `54a85b3e`.

**How it showed.** A user whose token had expired read and posted for as long as the connection lasted.

**Cause.** The token was checked only at the sign-in.

**Fix.** A connection keeps the grant of its latest token. That is checked at each request, and by the sweep that already visits each connection twice a second. The request `refresh` replaces it.

**Test.** `TokenExpiryTest`.

**Cost, and options that lost.** One read of the clock for each request. A timer for each connection lost, as it did for the other deadlines. The close is the known 4001, so that an old client fetches a token and signs in again. The demo's and the tests' tokens now outlast their connections.
