# L13. A failing disk puts most voters in one zone

**Found by** a model review of the fix of [D33](D33-a-failed-disk-among-five-keeps-nodes-out.md), on real nodes. That fix caused it.

**How it showed.** Of five nodes in three zones, the one that was alone in its zone had a full disk for a while. Then another zone was lost. There was no leader any more, although the disk was freed, and the next node that restarted was not admitted. Nothing was lost.

**Cause.** Three sound voters were chosen in place of the five, and two of them were in one zone.

**Fix.** The five stay if they would have a leader after the loss of a zone, and the three would not.

**Test.** `FailingVoterTest.theLossOfAZoneIsBorneOnceTheDiskWorksAgain` was seen to fail without the fix, for the zone that had two of the three. The review's story passes on real nodes.

**What failed on the way.** At first only voters that were heard counted, so a pause of one more node brought the three back. A model review showed that on real nodes. `theFiveStayWhileOneMoreIsSilent` tests it.

**Cost.** In that layout D33 is back: two voters that restart together wait until the disk works ([L12](L12-voters-that-restart-beside-a-failing-disk-wait.md)). That wait ends with the fault, and this one did not.
