# R2123. A starved node notices a long silence late, or not at all

**Found by** the thirteenth run on thirty machines, in the search for the cause of [late signals](R2124-a-late-relay-waits-for-the-next-owner.md), which were other nodes'. Node 19, which had lost three cores, had counted 28 ticks of silence when its streams ended, and the others 57. It began to tell its subscribers over a second after them.

**Cause.** A long silence was 45 ticks, so that a node's own pause would not count. But each tick is due 50 ms after the last has run, and on a loop that is behind they come at half the rate.

**Fix.** A tick counts for the time since the last, up to 150 ms.

**Test.** `DeathAsAMoveTest#alsoOnANodeWhoseTimersAreLate`, which failed before. A starved node still needs about two seconds to tell a zone's subscribers.
