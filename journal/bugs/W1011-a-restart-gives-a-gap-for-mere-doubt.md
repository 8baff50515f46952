# W1011. A restart of one node gives a client a gap for mere doubt

**Found by** `RollingRestartTest`.

**How it showed.** A rolling restart had one lost gap. The cause was inferred from the run's ledgers, and a test then showed that it gives such a gap.

**Cause.** A leave stores the head that was read before it, so another device may have read further. A new session of that device then cannot tell from the position that it has the right span, unless all homes have answered its read. While one was restarting it gave a gap at once: `evicted` before a `left`, and `invalid_position` before a later stay. By reading, a live room's remainder was also given up after 2 s of failed reads while any node was away.

**Fix.** Where only that doubt would give a gap, `Remainders` reads the spans again until all homes answer, or the reads have met all writes (`WritesInReach`, the rule that `Omitted` had). It gives up at once if three nodes are away, and else after 20 s. Failed reads get 20 s more too, if just one node is away and has stopped.

**Test.** `DoubtedSpansTest`. The longer patience with failed reads has none of its own.

**Cost.** While a home is away, such a client's `left` or later stay comes about 5 s later, and at most 20 s. It makes four agreed reads a second meanwhile. Since [W1100](W1100-a-new-room-waits-while-a-home-is-dead.md), one dead home seldom causes that wait.
