# S500. An agreed read races with a late answer

**Found by** a run on thirty machines, 25 times on 17 nodes. It was in no release.

**How it showed.** `AgreedRead.canvass` threw a `ConcurrentModificationException`. Within a round, that also ended the rounds, so the read never completed.

**Cause.** Since [lists are counted at the homes](../cheaper-joins-and-sign-ins.md), it looked through the homes' answers outside the read's lock.

**Fix.** All that it needs of the answers is worked out under the lock.

**Test.** None. It needs two threads within a few instructions, and the simulator has one.
