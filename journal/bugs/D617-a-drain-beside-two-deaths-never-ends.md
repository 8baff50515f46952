# D617. A drain beside two deaths never ends

**Found by** a model's test of D609's fix on real nodes. `3cbd999b` does the same.

**How it showed.** Two of five nodes were killed 0.2 s after a drain of a third was granted. The drain had not answered after 160 s. It failed at once after a `down` of the two, and no post was lost.

**Cause,** by reading. `Standing.failIfCalledBack` counts the dead among those who stay until they are removed. They never are, since their groups have no majority.

**Fix.** A leaver fails its own drain once fewer than three of those who stay have been in its reach for the time after which a silent node is lost. That needs no leader, which two deaths can take too. One that reaches fewer than half of the members waits on, since it may be the one that is cut off.

**Test.** `CopiesStoriesTest#aDrainBesideTwoDeathsEnds` and `#soDoesOneThatIsLeftWithoutALeader` hung before.

**Cost.** Such a drain must be ordered again when the nodes are back.
