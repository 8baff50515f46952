# S8. After some thousands of starts, every heal misses the 3 s and sends hundreds of megabytes

**Found by** the search for bugs at `fd9fed19`, in shared state.

**How it showed.** Five real nodes had their ledgers filled as 1,000 deploys would. After a cut of 5 s with 2,000 adds, replicas agreed in 7.3 s, repair sent 258 MB, and each node had 327 MB of heap.

**Cause.** Each start adds two writers to each shard for ever, and every pull outlined all of them.

**Fix.** Once a shard has more than 16 writers for each member, a pull has a `Digest`: a hash for each of some hundreds of buckets of writers. The donor names the buckets that differ, and the next pulls in that view outline only those (`Outliner`). Removals are supplied only when all that differs is outlined. The same program then agreed in 2.5 and 1.4 s on 4 cores, with 5.2 and 3.7 MB.

A store that opens also packs the writers that have no row and no gap into two arrays (`SpentWriters`). Nothing is forgotten, and a writer that turns up again is unpacked. A ledger of 240,000 such writers took 13 bytes of heap for each, and 140 before. The five real nodes were not measured again.

**Test.** `CausalContextTest` compares every answer of a packed ledger with that of a plain one. `OldWritersTest#writersThatHaveLeftNoRowArePackedAtAStart` checks that a store packs, and for the heal there is `OldWritersTest#aHealCostsWhatWasWrittenAndNotWhatWasWrittenLongAgo`.

**What failed on the way.** Retiring writers was not built. A home that has forgotten one cannot tell a removed row on an old disk from an acknowledged one that was long away: to take it undoes a remove, and to drop it loses a write.
So writers would need ids that are ordered, and all disks, even those that are away for long, would have to agree up to which id they have seen everything.

**The rest** was mended by [the horizon](../the-horizon.md), since a disk that was long away is no longer merged. Writers that have ended without a row are retired. `OldWritersTest#writersThatHaveEndedAndLeftNoRowAreForgotten` shows that.

**Cost.** Protocol: a field more in `Pull.Want` and in `Supply`. With a digest, a pull takes a second round trip whenever a new writer differs. A ledger looks in one more array for a writer; that was not measured.

**Review.** `DigestsTest` pulls between random replicas with changing numbers of buckets, and found no difference that was missed. But a home that had caught up on many writers went on outlining every bucket until the next view, so its next heal cost as much as before: 227 KB for one shard. A request for more buckets than the running nodes can have written to now lasts only until that donor has supplied all (`OldWritersTest#andSoItDoesForAHomeThatHasJustCaughtUpOnManyWriters`).
