# D2615. A leaked key cannot be revoked, and two ports have no TLS

**Found by** a model's reading of the journal.

**How it shows.** A node's leaked key works until the whole authority is replaced. Admin tokens and the server API's key travel in the clear, so those ports must stay private. `troupe add` accepts a node's own certificate as the authority.

**Cause.** There is no list of revoked certificates, no check of host names, and no TLS on those ports.

**Why it is open.** No fix has been tried. One is to keep the revoked serial numbers in the view.

**Test.** None.
