# L2610. Much data makes a restart of all nodes slow

**Found by** `workloads/machines/thirty-power-cut.json`.

**How it shows.** Rooms run 88 to 100 s after a power cut, where the target is 60. A planned restart of all takes 27 to 31 s, against 20. With the earlier store, a restart with 1.2 GB of saved state stalled, which was not tried again.

**Cause.** Every shard is compared first, and all wait for the slowest machine.

**What has changed.** [A node is ready once most of its seats vote](../repairs-with-a-deadline.md#after-a-power-cut), so a room waits only for its own shard. The slowest machine is asked for less, and no longer [for ever](D2820-a-merge-from-a-slow-seat-never-ends.md). None of that was run on many machines.

**Why it is open.** A shard without voters needs all five seats ([D600](D600-four-of-five-go-on-without-the-only-copy.md)), so its rooms still wait for the slowest of those. Shared state waits for every member.

**Test.** `SlowRestartStoriesTest`. Its `theRoomsOfThatShardRunWithinAMinute` is marked.

In that story the slowest seat takes 70 s to read its rows once, and may have the only copy of any. So no merge can pass it. A room would have to be opened with the promises of all five seats for its name alone, and commit to seats that do not vote yet. That changes the rule which the model checks, and was not built.

**Cost.** A node that says it is ready may have rooms that still wait.
