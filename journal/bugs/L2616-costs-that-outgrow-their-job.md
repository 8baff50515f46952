# L2616. Some requests cost far more than their answers

**Found by** a model's test of the chat's limits on real nodes.

**How it showed.** Each was measured once, at 0.1.0.

| Job | Cost | Why | Now | Test |
| --- | --- | --- | --- | --- |
| Erasing a user who is in 10,000 rooms | 35 rooms a second | Each few removals read and wrote the whole record | 128 removals share a read and a few commits | `ErasureCostsTest#aUserLeavesManyRoomsInFewCommits`: 25 commits for 100 rooms before |
| A page of history after an author's 593,000 posts were erased | 1.5 s | It read back through all the emptied places | It leaps over the long stretches that the erasure or an earlier reader has noted (`BareStretches`) | `#historyLeapsOverWhatWasErased`: a page for each thousand before |
| A page of 200,000 members | 200 ms | Each home counted them all for the `total` | A home keeps the count of each thousand until one of them changes (`CountedStretches`) | `CountedStretchesTest` |
| Erasing a user among two million rooms | Ten minutes or more, by calculation | It reads all history | **Open** | `#fewRoomsAreReadInWhichTheUserHasNoPost` is marked: it reads all 100 |

The case `limits/costs-follow-the-answer` times such requests on real nodes, at ten times the data.

**Why the last is open.** A backend may post for an author who is in no room, and a record forgets old memberships. So only an index of each author's rooms could spare the search. That needs a durable write before an author's first post in each room, which a restore must keep in step with the rooms, and one search of all that 0.1.0 has stored. An index with one entry missing would leave posts unerased, so none was tried.

**Options that lost.** An emptied place could name the start of its stretch, which changes what is stored and needs a new way to read history. A `total` that is a few seconds old would be simpler, but a `complete` list promises every change.

**Cost.** A page of history that has only notices takes one more read of shared state. A note of about 50 bytes stays for each long stretch until its room is erased. A home's first count after its start reads all members. An erasure opens up to 512 rooms at once, where it opened 16.

**Resident memory is not traced.** In soaks with heaps of 256 MB it rises by 3 to 5 MB a minute, outside the JVM's own account, while the live heap is level. Two ran on three cores beside other work, for 41 and 35 minutes. One node ended at 747 and 713 MB, where the manual allows 870. RocksDB's two caches of 128 MiB were the guess, and now follow the heap. But with 16 MiB each, memory rose nearly as fast, so that guess was wrong. `System.trim_native_heap` gave back 40 MB, and memory rose again. RocksDB's write buffers, of up to 256 MiB together, are the next suspect. No soak has run until it levelled off. Both had silences of over 5 s, and restarts of over two minutes, on their starved cores.

**Mended earlier.** Large posts are [D2790](D2790-large-posts-are-written-ten-times.md). And 6,000 clients that stalled in a replay took a core, since each session looked 20 times a second whether there was room. It is now woken, and looks once a second. `StalledReplayTest` counts that: 40 looks in two seconds before.
