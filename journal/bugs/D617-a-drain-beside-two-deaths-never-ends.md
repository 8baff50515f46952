# D617. A drain beside two deaths never ends

**Found by** a model's test of D609's fix on real nodes. `3cbd999b` does the same.

**How it showed.** Two of five nodes were killed 0.2 s after a drain of a third was granted. The drain had not answered after 160 s. It failed at once after a `down` of the two, and no post was lost.

**Cause,** by reading. `Standing.failIfCalledBack` counts the dead among those who stay until they are removed. They never are, since their groups have no majority.

**Fix.** Open. None was tried.

**Test.** None. In two simulated stories, with D615 fixed, two nodes died as the first group shrank, and the leave did not hang. Real nodes have not been tried since that fix.
