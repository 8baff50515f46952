# Repairs with a deadline

## The problem

On thirty machines a dead node's seats took 83 s, where 75 are allowed, and heirs fetched a third of what a model of them did ([D1430](bugs/D1430-a-dead-nodes-seats-are-repaired-too-late.md)). The samples of run 17, at `3d128684`, show why.

- **The dead node's homes all go to the nine others of its zone.** Each took six shards, or about 24,000 logs.
- **The heir's own queue held its names.** Of 1,024 under way, 700 to 1,000 stood in its stripes' queues of repairs, which were 250 to 700 ms old. The window of transfers was at its largest, and at most a few dozen waited for it once the merges had ended.
- **Those queues had a quarter of a stripe,** and a sixteenth while any probe had waited 20 ms. On machine 14 the questions fell from 1,500 a second to 500 when its workers began to be that late, and its queue's age rose to 2 s.
- **An heir asked itself first** for each gap, as a reader does. That was half of its questions, and a third of its own jobs.
- **All five seats compared the shard again** when the dead seat was dropped, from second 64 to 84.

A slow merge or fetch now logs what it has waited for (`Waits`). In [`dense-heirs`](../experiments/dense-heirs), which has six nodes in one JVM with shards as dense, a step waited 74 to 476 ms for a stripe, and 0 to 4 ms for the window. Scans were 5.2 of the 7.5 core-seconds that the stripes' jobs took.

## What was changed

| Change | What it gains by itself |
| --- | --- |
| **For 45 s after one or two nodes become leavers, merges and repairs get two of the four stripes' time,** full cores or not. Heirs and sources see that in the view, so no message has changed | With rows of 0.4 ms on full cores, the simulator's heir is in time, and was not. Nothing on three cores that were the limit: 14 s before and after |
| No seat merges for the step that only drops a leaver | 15 of a shard's 36 scans, by count. The last seat was done after 14 s for 20 on three cores |
| A home asks itself first only if it has the gap's last block as a stray | 2,000 questions for 4,000, in the simulator. Not timed apart |

Together, on eight quiet cores with twelve shards, all was done 7 s after the heirs were chosen, where it had taken 11. That was one run of each. **The cost** was a p99 of 45 ms for 38 in the median second of the repair, and of 299 ms for 103 in the worst.

**On thirty machines** (run 18, at `697b0408`) eight heirs had all their blocks 56 to 70 s after the death. In run 17 they had taken from 66 s to over 90. A shard's 4,000 logs took 5 to 12 s. The ninth node of that zone took no seat at first, and was given five from second 74 on, which took it beyond 90. The hosts and other code differed too.

**Why the last step needs no merge.** A seat that has merged since the vacancy began has all earlier commits, and no later one has counted the leaver. A node that has skipped a view merges all the same. The model's cases end with that step, so they do not check what follows it.

| Option that lost | Why |
| --- | --- |
| Give repairs a slice as long as the last page of a merge | 15 s for 14. It only delays votes for the sake of blocks |
| A window for each source | The window was not the limit |
| A share that follows the time left, sent with each fetch | The same share for a job of ten seconds, and a new field |
| Hurry after a zone too | Its survivors need five of their six cores for posts |

## After a power cut

Most machines had compared their shards after 40 s, and were ready only after 72, since each shares some with the slowest ([L2610](bugs/L2610-much-data-makes-a-restart-slow.md)).

- **A node is ready once most of its seats vote,** if the others are in groups that have too few voters, and its own store was not lost. No restart of another node could harm those groups further. Its merges hurry meanwhile, since the first commits would cut them to a quarter.
- **Without voters, the other seats wait three minutes for the first,** and not 20 s. That is 8 comparisons for up to 20.
- **A page ends after 250 ms** ([D2820](bugs/D2820-a-merge-from-a-slow-seat-never-ends.md)).

These were checked only in the simulator. Shared state still waits for every member's answer, since any may be a stand-in with the only copy of a write.

## What stands in the way

The wait of 45 s, and then an heir that lacks cores. In run 17 one node took 1.3 to 2 s for each job of a merge, and a group takes no step until all its homes have merged.
