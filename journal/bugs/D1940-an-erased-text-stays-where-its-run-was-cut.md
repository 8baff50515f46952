# D1940. An erased text stays where its run was before it was cut

**Found by** reading `RunRows`. It was never released.

**Cause.** When the beginning of a quiet room's run expires, the rest is written anew. The old extent counted as expired, so it could stay for a day, although it also had the posts that still stood. An edit or an erasure of one of those wiped only the new extent. The manual promises 15 minutes.

**Fix.** The old extent is wiped, as a spare's is. That is one more write for each cut, and was not measured. A cut of a run of the format 10 now asks for a purge of all such runs within five minutes.

**Test.** `VolumesTest#aRecordThatIsRewrittenLeavesNoCopyWhereItsRunWasBeforeItWasCut`. Without the fix, the text was still in the volume.
