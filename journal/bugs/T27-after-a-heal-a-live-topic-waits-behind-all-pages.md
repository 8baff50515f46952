# T27. After a heal, a live topic waits behind a page of every other

**Found by** a model review of the fix of [W15](W15-a-slow-replay-holds-up-live-rooms.md), on real nodes.

**How it showed.** A client on 1 Mbit/s was behind in 150 rooms when their node was cut off for 7 s. Just after the heal, the `gap` of a live room came after 25.8 s. Without the cut it took 2.1 s.

**Cause.** A delayed fetch gives up its place among a reader's eight. So during the cut the reader opened one for each room, and at the heal all pages came at once, to take 0.2 s each.

**Fix.** A delayed fetch gets an empty page if eight are in the reader's mailbox already. The reader then asks again in its turn.

**Test.** `SlowReplaysTest#aLiveTopicDoesNotWaitBehindAPageOfEveryOtherAfterAHeal` failed before. On real nodes the `gap` came after 4.8 s, in one run.

**What failed on the way.** Nothing.

**Cost.** After a heal, a reader that is behind in over eight topics may be sent pages twice. Speed was not measured.
