# D2031. A busy node's stored keys outgrow their share of the heap

**Found by** calculation. With a heap of 128 MB, a room of 420,000 keyed posts then refused each new one without a position as `too_late`.

**Cause.** A post with a key and no position is checked against all of its room's stored keys. Its owner keeps those at 24 bytes each, in a sixteenth of the heap. At `thirty.json`'s 13,300 posts a second and a heap of 17 GB, that is full after about an hour, while posts are kept for a day or more. From then on the idlest rooms' keys are dropped, and read again by their next such post. That post waits for the read or is refused as overloaded, and the reads grow with the history. No post is published twice.

**Why it is open.** [Shorter fingerprints would last 13 hours](../volumes.md#keys). The cure is a filter that the seats store, which changes the folder format. Clients that send a position, as the project's own do, are not affected.

**Test.** `OpenBugsTest#aRoomWithManyStoredKeysTakesPostsWithoutAPosition` is marked. It runs the case `open/stored-keys` on real nodes.
