# T2091. An owner reads from disk the keys that it has just forgotten

**Found by** the samples of [run 10 on thirty machines](../thirty-machines-with-volumes.md). No row of the gate is long enough to show it.

**How it showed.** From 135 s after the first post, with no fault, each node wanted the older keys of about 1,000 rooms a second. 6,000 reads waited, rooms blocked for half a second, and a node refused 5,000 requests a second. After the zone 67,000 reads waited.

**Cause.** A request without a position needs all keys of its topic. An owner dropped its keys after 135 s, and read them again for the next such request. Each growth of that index then made one more read, to learn what had expired: one for 12 posts in a small room.

**Fix.** Once a node has seen such a request, the keys that a topic forgets go into its index. A new owner whose first page holds the whole log keeps all of it. An index of under 8 KiB does not ask what has expired.

**Test.** `RetryKeysTest#anOwnerReadsNoKeyAgainThatItHasHad`, whose first case was refused without the fix, and `RecentKeysTest#aLogThatOnePageHoldsGivesItsOlderKeysToo`.

**Left.** A room with a longer history is still read once by each owner. So is one whose index has had to make room, which at thirty's rate begins after about 45 minutes.
