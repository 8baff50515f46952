# T811. An imported member is told of a new epoch that never was

**Found by** a model's run of a dense workload on starved cores, at `3cbd999b`, which counted 13,423 gaps with durable posts. Its ledgers were not kept.

**How it showed.** A client with no position in a room got a `NEW_EPOCH` gap, though the room had one epoch and all its posts. Four nodes on three cores, each with 3,000 users and 150 reconnections a second, gave 81 gaps, and the first was of the same form.

**Cause.** A client that reconnects before a room's first `live` has no position there, so the room begins at the user's join. An import's join is a position of no epoch, and the benchmark imports its members. The cursor took that for an epoch that had ended.

**Fix.** A reader that begins at a limit of no epoch begins with the oldest message that is retained, as `Chat.enroll` says. Any other position outside the epoch is still a gap.

**Test.** `CursorTest#aReaderThatBeginsAtALimitOfNoEpochGetsAllThatIsRetainedAndNoGap`. The same workload then gave 4 gaps, which are [W813](W813-a-gap-comes-before-an-imported-members-left.md).

**Cost.** Such a client is not told whether posts had expired before it first had the room.
