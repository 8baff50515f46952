# C757. An expired certificate or authority still admits a node

**Found by** a model's test of the guards on real nodes, at `3cbd999b`.

**How it showed.** A node joined by resuming a TLS session after its certificate had expired. Another joined under an authority that had expired 30 days before, and `status` said that all was well.

**Cause.** The JDK checks no chain when it resumes a session, and never the dates of a trusted certificate.

**Fix.** After every handshake, and before any byte passes, the peer's chain is validated again against the authorities that are in date. A node's own expiry includes its authority's, which closes the rest of D18.

**Test.** `ExpiryTest`.

**Cost, and options that lost.** One more validation for each connection. A node whose authority has expired does not start. Turning tickets off lost: that is a property of the whole JVM, and leaves the authority unchecked.
