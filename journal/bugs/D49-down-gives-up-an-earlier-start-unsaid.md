# D49. `down` of a member gives up its earlier starts without saying so

**Found by** a model review of operations, which read the code. It was confirmed on four nodes in one JVM.

**How it showed.** A node was replaced with an empty disk, so its old start was listed as not handed over. Its successor stopped too. `down n3` did not mention the old start, and `status` then said `All is well` and listed nothing. An operator might so discard a disk that should be kept. No loss was shown.

**Cause.** A name that is not in use means all listed starts of that name (`Removals.isMeant`), and it is out of use as soon as the member is removed.

**Fix.** `down` names those starts before it asks, and the guide says so.

**Test.** `RiskOfDownTest#itNamesAnEarlierStartThatIsGivenUpWithAMember`, which failed without the fix.

**What failed on the way.** Nothing.

**Cost.** They are still given up. To keep them listed, leave the dead member to be removed by itself.
