# D2613. Erased texts can stay on disk for hours

**Found by** calculation. A story in the simulator then showed the spare's part.

**How it shows.** The wipe is promised within 15 minutes. It took an hour more on a spare that was cut off while its homes restarted, and hours on a node with over about 10 GB of saved state or of history from before 0.1.0.

**Cause.** The homes kept only in memory which spares they had yet to tell. And a purge compacts a whole column family, and did so for at most a twentieth of the time.

**What is mended.** A row notes each amended log until its spares have answered, so a start tells them again. That costs a row and its deletion for each amendment. 0.1.0 passes over those rows. And purges rest only as long as the promise allows: one of up to four minutes is in time, where one of half a minute was. That is about 80 GB, by calculation. While edits never stop, such a node then compacts for most of the time, on one thread.

**Why it is open.** With more than that, a purge alone takes too long. Compacting only the ranges that changed would not do, by counting: rooms and saved states lie side by side in each of 512 shards, so a few hundred edits touch every file. A compaction of one key also rewrites about ten files on each level, so some dozens of edits cost what the whole purge does. Heads with records would need a family of their own, which is a new folder format.

**Tests.** `RevisionsTest#soItDoesIfAllHomesRestartMeanwhile`, `UntoldLogsTest` and `PurgerTest`. `PurgerTest#thePurgeOfOneHeadCopiesLittleOfTheOthers` is marked: it counts the bytes that a purge writes.
