# D2615. A leaked key cannot be revoked, and two ports have no TLS

**Found by** a model's reading of the journal.

**How it shows.** A node's leaked key works until the whole authority is replaced. Admin tokens and the server API's key travel in the clear, so those ports must stay private. `troupe add` accepts a node's own certificate as the authority.

**Cause.** There is no list of revoked certificates, no check of host names, and no TLS on those ports.

**Fix.** `troupe add` refuses a certificate that is no authority's, since no node would trust what it signs. The test is `CertificateAuthorityTest#aNodesOwnCertificateIsNoAuthority`.

**Why the rest is closed without a fix.** It asks for new features, and breaks no promise. The promise is that only a certificate admits a node and only a token opens the admin API, and whoever has a leaked key has one. The manual of 0.1.0 says that there is no revocation, how to replace the authority without a stop, and which ports have no TLS and must stay private. A list of revoked serial numbers in the view would still be useful.

**Cost.** None. No part of this touches stored data.
