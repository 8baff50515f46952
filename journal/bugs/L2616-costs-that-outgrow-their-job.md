# L2616. Some requests cost far more than their answers

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** Each was measured once, at 0.1.0.

| Job | Cost | Why |
| --- | --- | --- |
| Erasing a user who is in 10,000 rooms | 35 rooms a second | Each removal reads and writes the whole record |
| Erasing a user among two million rooms | Ten minutes or more, by calculation | It reads all history |
| A page of history after an author's 593,000 posts were erased | 1.5 s | It reads back through all the emptied places |
| 6,000 clients that stall in a replay | One core | Each session polls |
| Posts of 1 to 8 kB | Only 38 to 40% of `shapes/large-posts` are carried, with idle cores | Each passes through the journal, RocksDB and a volume |
| An hour's soak | Resident memory still rose by 4 to 5 MB a minute | Probably RocksDB's two caches, which should level off |

**Cause.** The table has each.

**Why it is open.** No fix has been tried.

**Test.** None. They are costs at large sizes.
