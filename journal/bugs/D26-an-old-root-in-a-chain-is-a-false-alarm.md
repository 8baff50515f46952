# D26. An expired copy of the root in a chain is a lasting problem to `status`

**Found by** an attempt to break the fix of [D18](D18-an-intermediate-certificate-ends-unannounced.md), on real nodes.

**How it showed.** The chains ended with an earlier certificate of the root. The nodes worked, but `status` said that they could neither reconnect nor restart.

**Cause.** Every certificate in the file counted. TLS takes the root from `tls.authority`, and ignores the copy.

**Fix.** Self-signed certificates after the first are left out. At first it went by their names, which was [D27](D27-a-link-certificate-ends-unannounced.md).

**Test.** `AilmentsTest.butNotWithAnOldCopyOfItsRoot` failed without the fix. The test of D18 made its chain of two roots, and now uses two issued certificates.

**What failed on the way.** Nothing.

**Cost.** None.
