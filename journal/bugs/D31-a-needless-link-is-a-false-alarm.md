# D31. An expired link that is no longer needed is a lasting problem to `status`

**Found by** a model review of the fix of [D27](D27-a-link-certificate-ends-unannounced.md), by reading. It then showed on real nodes.

**How it showed.** Each chain still held the link to the authority's new key, although `tls.authority` had that key by now. When the link ended, `status` said that no node could reconnect or restart. After a cut they all reconnected.

**Cause.** TLS reads a chain only as far as the first name and key that it trusts. The check read all of it.

**Fix.** It stops where TLS does. It goes by the node's own `tls.authority`, which stands for the others'.

**Test.** `AilmentsTest.untilTheKeyThatTheLinkGivesIsTrustedItself`. It failed with the new condition taken out. On real nodes, `status` is now quiet in that story, and still warns in D27's.

**What failed on the way.** Nothing.

**Cost.** None.
