# D2619. In a cluster that was once restored, lost posts can go unrecorded

**Found by** a model's attempt to break the fix of D2662, on real nodes.

**How it showed.** Three nodes were restored from a sound backup. Later their volumes go missing. 54 of 60 posts are gone, `status` is well, and no node logs a loss. It is a race: 4 of 11 starts were silent. 0.1.0 stopped the shards and warned.

**Cause.** By reading, a gap of an earlier era is recorded only once the seat knows that it has damage. That flag is only in memory, and is set a second after the start, so `Repair` can give the gap up first.

**Fix.** The flag is stored with the gap. [D2662](D2662-a-post-without-a-sound-copy-is-lost-silently.md) has the details. A row of it can linger on a spare, and holds only a name and an offset.

**Test.** `ChangedBitsStoriesTest`. The case `disks/silent-loss-after-a-restore` then warned in 18 of 18 starts.

**Cost.** A row for each log with a damaged run, until it is whole again.
