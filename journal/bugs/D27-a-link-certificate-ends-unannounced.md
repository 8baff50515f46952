# D27. A certificate that links an authority's keys ends unannounced

**Found by** a model review of the fix of [D26](D26-an-old-root-in-a-chain-is-a-false-alarm.md), on real nodes. That fix brought it in.

**How it showed.** Each chain held a link: the root's new key under its old name, signed by the old key. `status` said "All is well" before and after the link ended, and after a cut the nodes could not reconnect.

**Cause.** A certificate was taken for a copy of the root if its issuer had its own name. A link's has.

**Fix.** It is a root only if its own key has signed it.

**Test.** `AilmentsTest.thoughItDoesWithALinkThatHasTheNameOfItsRoot` failed without the fix. In the review's story on real nodes, `status` now warns before the end.

**What failed on the way.** Nothing.

**Cost.** None.
