# W280. A session that was found blocked is paced anew, and overflows 10 s late

**Found by** CI. `SlowCrowdTest` saw 11,968 of 12,000 sessions overflow within its 30 s, after four whole runs in which it had passed.

**Cause.** `Audience.stopPacing` sent what it had held back, and forgot the line. If that was too little to fill the mailbox, the user paced the same blocked session again,
and its marks took another 10 s to time out. Admission control makes the test's flood slower at first, so that some users had held back only a few hundred posts by then.
The 32 missing sessions were those of one user. Beside a busy loop on one of two cores, four runs of five took that second round, and one stood at the same 11,968 after 29 s.

**Fix.** The line remembers that its session is blocked, and holds nothing back until the session answers a mark.

**Test.** `AudienceTest#nothingMoreIsHeldBackForASessionThatWasFoundBlocked`.

| Seconds until all have overflowed, on two cores beside that loop | |
| --- | --- |
| before | 18, 26, 29, 30, 30, with up to 6 s in which nothing overflowed |
| after | 16, 20, 23, 24, 29, without such a pause |

What is left is the time that it takes to queue 49 million messages. The test was written for a whole machine, and the parallel runner had given it two cores. It now gets four.
Its limit, its size and its assertions are unchanged.
