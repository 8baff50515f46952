# S810. After a burst of saves, most entities stay down for good

**Found by** a model's test of saved entities on three real nodes, at `3cbd999b`.

**How it showed.** 12,000 entities of 100 KB saved at once, and over 90% died with `NAME_LOST`, as they may. With no load left, none of those came back, and no new entity could start. Each node gave up 600 openings a second. The collapse of [thirty machines](../thirty-machines.md) looks the same, but was not run again.

**Cause.** Openings were paced by number, and nothing bounded those in flight. Each had 5 s for a promise and a commit of the whole value, both at the back of one queue for each seat. Once that was 5 s long, every opening expired with its work half done, and came back.

**Fix.**
- A node's openings share a window of 1 MiB. A promise counts as much as recent heads weighed. An opening that has begun goes before new ones.
- An opening has no deadline while it waits for its turn, or while enough seats have it in a queue that moves. If too few do, it leaves the window at once, so a group that is down holds up no other, and it fails after 5 s.
- On the way to a seat, openings and the commits of open logs take turns.

**Test.** `OverloadStoriesTest`, on simulated disks with a limited rate. Without the fix 21 of 494 entities came back, and a bystander had 2 of 12 saves confirmed. On three real nodes that share three cores, all 12,000 ran again after 54 s, at an even rate (one run).

**Cost, and options that lost.**
- In a backlog, a request to an entity that is starting waits until its caller's timeout, where it failed after 5 s.
- At most 4,096 openings are in flight on a node, or ten of 100 KB. The time to recover from a death at full size was not measured.
- A commit that takes 5 s still costs the name, since that is promised. It leads to one opening.
- With a window of 2 MiB the test's bystander lost 2 saves of 12.
- A backoff in `Failover` was not built: it would delay every recovery, and still throw away half-done openings.
