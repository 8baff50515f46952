# D1137. `troupe add` signs with the key of another authority

**Found by** a model's test of replacing a cluster's authority.

**How it showed.** With a `ca.key` that did not belong to `ca.pem`, `troupe add` exited with 0, and wrote a certificate that this authority had not signed.

**Cause.** Nothing compared the two files.

**Fix.** A new certificate is verified against `ca.pem` before any file is written.

**Test.** `CertificateAuthorityTest#anotherAuthoritysKeyMakesNoNode` failed without the fix.

**Cost.** None.
