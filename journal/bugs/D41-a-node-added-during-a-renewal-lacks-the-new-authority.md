# D41. A node that is added during a renewal of certificates lacks the new authority

**Found by** a model review of the operator's tools.

**How it showed.** A node that `add` prepared during a renewal trusted only the old authority, so it could not connect to nodes that already had their new certificates.

**Cause.** `add` copies `ca.pem` from the cluster's folder, and the [steps of a renewal](../../docs/operations.md) changed that file only at their end.

**Fix.** The first step now appends the new authority there too. The code is unchanged: `add` copies the whole file, and signs with the first authority in it.

**Test.** `InitTest.aNodeThatIsAddedDuringARenewalTrustsBothAuthorities` follows the new step. It passed from the start, as the mistake was in the steps.

**Cost.** None.
