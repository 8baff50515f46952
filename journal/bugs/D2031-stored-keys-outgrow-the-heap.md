# D2031. A busy node's stored keys outgrow their share of the heap

**Found by** calculation. With a heap of 128 MB, a room of 420,000 keyed posts then refused each new one without a position as `too_late`.

**Cause.** A post with a key and no position is checked against all of its room's stored keys. Its owner keeps those at 24 bytes each, in a sixteenth of the heap. At `thirty.json`'s 13,300 posts a second and a heap of 17 GB, that is full after about an hour, while posts are kept for a day or more. From then on the idlest rooms' keys are dropped, and read again by their next such post. That post waits for the read or is refused as overloaded, and the reads grow with the history. No post is published twice.

**Fix.** Keys that the heap has no room for go into one scratch file of the owner's node (`KeyFile`), sorted by their hashes (`FiledKeys`). The heap keeps 16 bytes for each 256 of them, which is 380 times less. A search reads one page of each piece, on a thread of its own and under no lock. Pieces are merged up to a million keys, and shed what has expired. The file is never synced and vanishes with the node, so no format changes. Each page's checksum stays in the heap: after damage the index is read from the seats again. Large reads of keys are now bounded in bytes, and wait for the filing.

**Options that lost.** A filter that the seats store changes the folder format, and an owner still needs heap in proportion to the keys. [Shorter fingerprints](../volumes.md#keys) only move the limit.

**Test.** `StoredKeysTest#keysBeyondTheHeapAreFiledAndNoneIsReadTwice` and the four after it. The case `limits/stored-keys` shows it on real nodes.

**Cost.** 16 bytes of the owner's disk for each filed key, and a change of thread and a few page reads for each post without a position in such a room. While that disk is full or hangs, those posts are refused as `overloaded`, and never as `too_late`. A new owner still reads all of a room's keys once, when the first such post comes.
