# Copies across zones

## The problem

Thirty machines [lost accepted posts](bugs/D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md). A starved home was passed over for the first spare, whatever its zone, so three copies lay in two zones. A node and a zone then died before any repair had made another. That home had 110,000 repairs waiting, and repairs with their reads took 0.2 cores a node in calm.

## Which disks may acknowledge

Five seats lie 2 + 2 + 1 in three zones, with one home in each. The *spread* of some seats is how many are left without their fullest zone. A commit now needs a spread of two, as the homes have. Without a home that shares its zone, the set is the other homes and that spare. Without the lone home it is all four others. So one slow or dead seat never holds a commit up.

| Option | Why not |
| --- | --- |
| Order the repairs better, as [the patch](../experiments/missed-commits-first/repairs.patch) did | It still lost posts at 2 ms a row, and no order helps if both die at once |
| Always write to all five | Two thirds more of the store's work, where CPU is the limit |
| Never acknowledge a narrower set | Two dead seats, or one zone, would stop the group. The promise is that it works |
| Also demand 2 + 2 while a zone is away | A fourth copy for a third of the shards, on survivors that are overloaded. The other two thirds cannot have it anyway |

Six of the ten pairs of slow seats make a commit wait for the quicker of the two. It waits until one has *failed*: answered nothing or declined for 500 ms, or 3 s behind. [Since D2664](bugs/D2664-a-short-pause-makes-commits-narrow.md), silence takes 3 s too. Silence does not count while most seats are silent, or a pause of all would let narrow commits through. A seat that declines once has not failed, or each new view would let narrow commits through. When a zone dies silently, commits so wait 3 s where they waited 100 ms. A hedge around the lone home costs two of the budget, together or not at all.

A spare drops a block only when all three homes have it, and a seat is dropped only when the homes are whole. So a spread never shrinks, and an heir never counts for what it lacks.

By itself, this rule saves the posts in each story of D1581, also at 4 ms a row and with both deaths at once. On real nodes, one run each:

| Run | Posts gone before | After |
| --- | --- | --- |
| Thirty machines with a starved node, read back from the 19 survivors | 845 and 2,886 of about 70 million | 0 of 72 million, with this rule alone |
| Nine nodes. One takes 8 s a sync from second 5, another dies at 20, and a zone at 30 | 181 of 43,875 | 0 of 42,916, on half the cores |
| The same with the zone at 95 | 0 of 351,353 | 0 of 352,235 |

Those runs on nine nodes failed their audits on both builds, since groups that have lost three seats stop. With syncs of 1.5 s and the zone at 95, the old build passed.

**What it costs.** A stalled lone home now costs two more requests for each commit, where it cost none once it was passed over. In the story of five slow disks, six seeds give 3.17 to 3.84 requests a commit, and the test's one seed is below its limit of 3.4. We guessed that all seats were being taken for stalled at once, and excused them while most are silent. That gave 3.33 to 3.55, and 3.16 to 3.61 if seats that are far behind were excused too, so neither was kept. The requests came from single seats that stalled.

## How a slow home catches up

**Passing a home over had made it more work.** A commit costs a seat about 6 µs, and the fetch of a name's gap about 200. Now the holder keeps what it has spared a home, and sends it late, in order, and one batch of 128 kB at a time. A name's late commits go ahead of its next one, so no gap arises. Beyond 16 MiB for a seat, or 128 kB for a name, only the highest commit is kept and the home fetches the rest. A spare's offer would overtake those commits, so a home that is owed some declines the spares, for a minute at most.

**A spare hands over 64 names of a shard at a time,** in order: one job to read, one message to each home, and one job to drop. It offers an entry only to a home that lacks it. In the story of a disk that hangs for 8 s under 600 rooms, no gap is fetched, and fewer than 200 questions are asked. Before, each name took three offers a round. Neither change was measured by itself on real nodes. The drop was the largest part of the cost on thirty machines, at 1.8% of the samples, and is still done for each name.

## What is copied first

Each absent seat gives a shard 16 times the places. That was not enough at 2 ms a row, since the store takes jobs in order: each step of the urgent shard waited behind thousands of rows of the others. So a home lets only four pages of whole groups into its store at a time. While it repairs a group that has lost a seat, that is one page and about 32 names. The story needed the first limit at 2 and 4 ms, and after a change to the store the others at 4 ms.

A silent node keeps its seats for 45 s. That stays: a restart takes up to 28 s, and the wait now costs no post. It costs only that groups stop if a zone dies within it.

## How soon an heir votes

In the eighth run on thirty machines, about 1% of the shards lost their majority with the zone, 90 s after the first death. The heirs had begun at 45 s. Most needed 25 to 30 s, and a starved one had ended none of its merges after 45. A shard has about 20,000 names, so three sources made 120 pages in a row. Each took a few milliseconds of work and waited about 250 ms, in three queues that the spares' repairs kept full. The heirs of shared state had caught up after about 10 s.

- **Pages double while they take under a second,** up to 4,096 names or 1 MiB, which makes about 20 of them. The writer still takes 512 names a job. In the simulator, an heir with 12,000 names and 300 ms for each message votes within 10 s, and did not before.
- **A node that says it is sick is the last choice of its zone** for a seat. Its own seats stay. `shapes/zone-beside-a-slow-replica.json` lost six groups or more while the slow node became their heir, and passed its one run once that node was known to be sick.
- **An heir's fetch is charged what its log has ever weighed, at most.** Offsets begin far from 0, so each name had been charged 128 kB of a window of 4 MiB. Only 32 were fetched at a time, or about 200 a second on thirty machines, where an heir has 20,000. In the simulator it is now over 200 at a time.
- Comparing with all sources at once was not built. A source's floor must be raised before the next source's entries are taken, or a swept name could come back.

The ninth run had the growing pages, and eight hosts that lost 3 to 5 cores. Judged by `Merges.copying`, sound heirs had ended their urgent merges 60 to 65 s after the death. Starved nodes ended hardly any merge, and rooms were again given up after the zone. No node could be taken for sick in that build ([D1700](bugs/D1700-a-node-that-owes-commits-never-rests.md)). To begin at 35 s would give a sound heir slack that it has, and a starved one too little, so the 45 s stay. The gauge `saved.shards.merging` also counts homes that vote and still fetch blocks.

## Telling of a loss

Nobody can know that a disk which is away is lost, and to record a loss stops the shard. So a home that finds a gap on no seat in reach says so at once, in its log, in `status` and in a metric, and the record follows the operator's word. A commit whose three disks die before any other seat has heard of it leaves no gap. Then the group has lost its majority, which `status` shows.

## What stands in the way

- An heir fetches blocks a name at a time, and one that falls sick later is not replaced ([D1430](bugs/D1430-a-dead-nodes-seats-are-repaired-too-late.md)).
- What a holder owes dies with it. The spares' offers then make gaps, as before.
- After a restart of all survivors, three seats that are declared down still count as a loss, though the spread has kept everything. No seat knows whether a commit was narrow.
