# L11. A drain ends the doubt about a node's disk

**Found by** the tester who found [L10](L10-a-restart-ends-the-doubt-about-a-disk.md), by reading.

**How it showed.** In the simulator, three stand-ins acknowledged an add. Two stayed away, and the third was rolled back and then left. Only the two counted from then on, so an agreed read was `byAllHomes` without the add.

**Cause.** The doubt is the node's own, and goes with it.

**Fix.** While a node cannot vouch for its disk, and a member is out of reach or a former one is listed, `leave` waits 10 s for that to end and is then refused. The error names the ways out.

**Test.** `RestartInDoubtTest` failed without the fix: the drain was not refused, though it had not ended after 30 s. In that test the node leaves once the others are back.

**What failed on the way.** Nothing.

**What is left.** The check is made once, before the drain. The doubt is still lost if the store is set aside during the drain, or if a node in doubt is removed for its silence and then hands over. A tester of the fix showed the second on real nodes: four keys of four were read without their adds. That matters only while both other nodes of a write are away. `HiddenWritesTest.norIsItOnceThatStandInHasLeft` shows it below that check, and is expected to fail.
The cure would be to list a node that goes while in doubt as not having handed over. That was not built.

**Cost.** After a crash, a node may not be drained until the absent ones are back, excused or given up.
