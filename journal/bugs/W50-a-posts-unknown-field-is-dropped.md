# W50. A post is accepted without its unknown field

**Found by** trying ordinary deployments on real nodes, at `54a85b3e`.

**How it showed.** A post with `data` was accepted, and delivered without it.

**Cause.** Unknown fields of all requests were ignored.

**Fix.** A post with an unknown field is `invalid`. Other requests carry no content, and still ignore them.

**Test.** `ProtocolTest#aBadMessageGetsAnErrorAndTheConnectionLivesOn`.

**Cost, and options that lost.** A client that added fields of its own must leave them out.
