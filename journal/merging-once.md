# Merging once

## The problem

Three figures of thirty machines missed their targets for one reason. Half of the machines had repaired a death after 88 s, where 75 are allowed. After a power cut the store compared for 40 s. And 45 s after a zone had died, its merges took sign-ins from 0.4 s to 5 s or more.

A seat merges after each restart and each step of its group. It scanned its shard once for each source, and each source scanned its own. With five seats that made 20 comparisons a shard after a power cut, and about 13 after a step. The samples of the heirs showed where the rest went:

- The stripes' queues of repairs were 100 to 1,400 ms old, and each name passes them three times. With 512 names at once, an heir copied about 400 a second.
- After each merge a seat listed its shard in pages of 256 names, one after the other, through the same queues.
- A stripe that had filed a block did nothing but reads until another thread had synced its volume. That took two ways through the log's thread, which was 15 ms behind.
- The spares' mentions filled the queues, since a home redid all of a name's changes to answer one.

## What was changed

| Change | What it gains by itself |
| --- | --- |
| **A seat that has merged under the present roster is a sufficient source.** In a shard of over 512 names the others let the first seat go ahead, for up to 20 s | 8 comparisons for 20 after a restart of all, counted in the simulator. By calculation 6 for 13 after a step |
| Scans decode only outlines, and digests travel as one array | Not measured apart. Encoding and decoding them had been over half of the log's thread in a restart |
| A listing's page has about 3,000 names, and returns only logs | A twelfth of the round trips |
| A home answers a mention from the name's last change in memory, unless it doubts the name | Mentions were 1.2% of a node in calm. Not measured since |
| A stripe syncs by itself while that has been quicker than the way to another thread, and under 10 ms | Not measured apart |
| 1,024 names are fetched at once, and a merge's page is judged by its own last one | Not measured |
| The writer keeps a copy of each row that it loads | Spares two or three reads of the table for each room that is opened. Not measured |
| The index of expiries is worked out anew only once the rules have stood for a minute, and only where it is too late | It was 0.17 cores throughout a restart |
| While workers or the network wait 20 ms, or a crowd recovers, merges and repairs get an eighth of a stripe for a quarter, and repairs a sixteenth | It caps them at half a core. A starved heir is slower for it |

The second to fifth rows were run together, once, on six nodes of one core each, where an heir had 24,000 logs to copy. The copy took 18 s for 24, and the worst p99 during it was 0.45 s for 9.3. Both runs failed their audits at the death itself, on those single cores.

The restart drill of four nodes had all rooms live after 17.6 to 18.1 s in three runs, where it had taken 29. That includes other changes to the start.

**Why one source will do.** A merge must end with all that a majority agreed to under an earlier roster. The first seat has exactly that once its own merge has ended, and the seats that answered it serve no earlier roster again. It does not hold for the third copies of a group of three with a quorum of two, which are of the present roster, so those groups merge as before. `log-merge-from-one-voter` plants a merge from a seat that has only merged under an earlier roster.

## On thirty machines

Run 13 had the changes above. Half of the machines had repaired the death after 85 s, so **they gained almost nothing there.** On the four machines that were looked at, the heirs' merges had mostly ended 15 to 30 s after they began, but the blocks still came at about 400 names a second, with two cores idle. The zone's merges no longer made sign-ins take seconds, but still cost a tenth of the posts.

A stripe's slice for repairs followed the way through the log's thread, which the holder's own thread had cut to under a millisecond. So each millisecond of repair was followed by a sync of 4 to 9 ms. Two more changes followed, and were made after that run:

| Change | What it gains by itself |
| --- | --- |
| A slice is as long as the last sync has held the stripe up, at most 20 ms | An heir's own side on real files, with 5 ms a sync and 100 µs added to each job: 1,900 to 2,500 names a second for 1,150 to 1,400, in two runs each. With quick syncs, nothing |
| With over ten seats in repair, the smaller parts hold for 3 s after each sign of full cores | Not measured |

That model was three times as quick as the real heirs, so something else holds them too. One suspect is the window of transfers, which all sources share: one starved source shrinks it to 512 kB for all.

## Options that lost

| Option | Why not |
| --- | --- |
| Copy to the heir during the wait of 45 s | Every restart and upgrade would begin to copy a node's whole history. The heir's vote needs only heads, which take seconds |
| One message and one job for a page of gaps | A second path beside `Repair`, which every log with expired posts would leave again. The queues were the limit, and not the messages |
| Keep a merge's own digests for its further sources | A name that the first source has added would escape the second source's sweep |
| A hash for each range | Each range of rooms differs, since rooms post while it is compared. And both sides would still scan |
| A spare that keeps no stray of a block which all homes have | About 0.03 cores. But a spare that becomes a home would then drop a block that it has claimed to have |
| Stripes that fetch their own jobs and send their own answers | The holder's own thread has taken most of the queue that this would have avoided |

## Large posts

`shapes/large-posts --durable` offers 235 MB a second to three nodes on one disk. Each post is written three times to a journal and three times to a volume, which is 1.4 GB a second. The newest block of each room also passes through RocksDB, at about 0.9 further writes a post by calculation. That disk takes 2.5 GB a second from `dd` without syncs, and the run kept it 72 to 86% busy at 0.8 to 1.3.

Two things held it lower. A holder sent a seat at most 1 MiB at a time. And a commit ends on two disks of three, so nothing held the load to what the third took: it fell behind by more than its holder keeps for it, and then fetched gaps, at 0.23 cores and more writes.

| On 12 cores and a shared disk of 1 GB a second, a third of the rooms, one run each | Carried | Repairs, of a node's samples |
| --- | --- | --- |
| With copies of large rows, which spare sealing its reads of the table | 64% | Not taken |
| and a window of what the seat has answered in 100 ms | 70% | 6.2% |
| and a wait for the third copy while the quorum itself is 50 ms behind | 77% | 1.6% |

Those shares are read from the deliveries of each second. The first run ended early, on a stale jar. The audits failed on refusals that no full core explained.

**At full size the window alone gained nothing:** 37.6% for 39.8%, once each, at 390 µs a post for 441. That run failed its audit, which excuses refusals only on full cores. The window and the wait together were not run at full size.

The wait has a price. With disks of their own, two full ones acknowledge what the third takes: 33 MB in 20 s for 38 in the simulator, where the third is a quarter slower. It then lags by at most 7%, where it lagged by 11 to 16% and went on falling behind. A third disk that is far slower is passed over as before.

**What stands in the way** is the number of writes. To spare RocksDB's, the newest block's payload would have to lie in a volume, which the writer and the readers of heads would have to read while a stripe moves it. That is a new folder format, for about 30% of the bytes. To spare the second write, segments of the journal would have to become volumes.

## Wrong guesses

- **That any shard should wait for its first seat.** On disks that take up to a second for each job, the second phase made a restart 3 s longer, and a story failed. Then each seat judged by its own store, so spares, which have little, never waited. The first seat now says whether it is worth it.
- **That a clock which does not move shows a sync to be quick.** In the simulator every stripe then synced by itself, and a story on slow disks failed on eight seeds of eight, where it had failed on four.
- **That large posts were bound by the reads of the table.** Those were 5% of a node.

## Checks

The simulator passed about 900 fresh seeds of `logs`, `records`, `shrinking`, `saved`, `notes`, `reminders`, `record-store` and `durable-topics` on the builds along the way. For 500 of them every shard counted as large, since its shards are otherwise too small to wait.

One seed failed: `records --nodes 3 --seed 569303195622`, on `6fbf25b7`. A block expired 6 s early. The scenario had slowed one node's steady clock to a twentieth, set its time of day a day back, and paused it for 4.9 s. Its next stamp carried the agreed time forward by that steady clock. Real ones differ by 1%, so this is the scenario's fault, and it was left as it is.

`SteadyStoriesTest#whenAllSeatsAreBehindCommitsAreNotSentToAllFive` failed on five seeds of eight both before and after these changes, and `norDoesItOnDisksThatAreHalfAsFast` on four. The first turned red at its own seed with them, until the holder's rule for replacing a failed seat was mended.
