# L2616. Some requests cost far more than their answers

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** Each was measured once, at 0.1.0.

| Job | Cost | Why | Marked test, in `ErasureCostsTest` |
| --- | --- | --- | --- |
| Erasing a user who is in 10,000 rooms | 35 rooms a second | Each few removals read and write the whole record | `aUserLeavesManyRoomsInFewCommits`: 25 commits for 100 rooms |
| Erasing a user among two million rooms | Ten minutes or more, by calculation | It reads all history | `fewRoomsAreReadInWhichTheUserHasNoPost`: it reads all 100 |
| A page of history after an author's 593,000 posts were erased | 1.5 s | It reads back through all the emptied places | `historyLeapsOverWhatWasErased`: a page for each thousand |

**Why it is open.** No fix of those three has been tried. The first needs a change of many rooms at once, and the others an index of authors and of emptied places with each run.

An hour's soak also showed resident memory rising by 4 to 5 MB a minute. That is probably RocksDB's two caches, which should level off. It is not traced, and no count of work shows it.

**What is mended.** Large posts are [D2790](D2790-large-posts-are-written-ten-times.md). And 6,000 clients that stalled in a replay took a core, since each session looked 20 times a second whether there was room. It is now woken, and looks once a second. `StalledReplayTest` counts that: 40 looks in two seconds before.
