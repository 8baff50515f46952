# D18. An intermediate certificate ends without a warning, and an expired one is no problem to `status`

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** Three nodes had a chain whose intermediate ended long before their own certificates. `status` said that all was well before and after. After a cut of 5 s no node could reach another. With their own certificates expired, `status` exited with 0 and allowed a restart.

**Cause.** Only the first certificate of the chain was looked at, and its end was only ever a warning.

**Fix.** The earliest end in the chain counts, [but for a copy of the root](D26-an-old-root-in-a-chain-is-a-false-alarm.md). Once that has passed, it is a problem of the node.

**Test.** `AilmentsTest.aChainEndsWithItsEarliestCertificate` and `SurveyAilmentsTest` failed without the fix.

**What failed on the way.** Nothing.

**What is left.** The ends of the authorities in `tls.authority` are not looked at.

**Cost.** None.
