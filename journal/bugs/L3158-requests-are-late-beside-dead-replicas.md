# L3158. Posts time out beside two silent replicas, and presence is late while its homes are down

**Found by** a model's runs of [`two-dead-three-back.json`](../two-dead-and-three-back.md), on eight cores for nine nodes.

**How it shows.** After two nodes die at once in silence, some posts in rooms on healthy nodes time out and are retried. While four nodes are down, a new session can be counted after over 3 s. No stored post was lost or repeated, but the workload fails its audit.

**Cause,** by reading. A commit [waits 3 s](D2664-a-short-pause-makes-commits-narrow.md) before it settles for too few zones, and a post has 3 s. Presence is read from its user's three homes.

**Why it is open.** No fix has been tried.

**Test.** None. The workload is too large for the suite.
