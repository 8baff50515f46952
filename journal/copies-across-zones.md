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

Six of the ten pairs of slow seats make a commit wait for the quicker of the two. It waits until one has *failed*: answered nothing or declined for 500 ms, or 3 s behind. A seat that declines once has not failed, or each new view would let narrow commits through. When a zone dies silently, commits so wait 500 ms where they waited 100. A hedge around the lone home costs two of the budget, together or not at all.

A spare drops a block only when all three homes have it, and a seat is dropped only when the homes are whole. So a spread never shrinks, and an heir never counts for what it lacks.

By itself, this rule saves the posts in each story of D1581, also at 4 ms a row and with both deaths at once.

## How a slow home catches up

**Passing a home over had made it more work.** A commit costs a seat about 6 µs, and the fetch of a name's gap about 200. Now the holder keeps what it has spared a home, and sends it late, in order, and one batch of 128 kB at a time. A name's late commits go ahead of its next one, so no gap arises. Beyond 16 MiB for a seat, or 128 kB for a name, only the highest commit is kept and the home fetches the rest. A spare's offer would overtake those commits, so a home that is owed some declines the spares, for a minute at most.

**A spare hands over 64 names of a shard at a time,** in order: one job to read, one message to each home, and one job to drop. It offers an entry only to a home that lacks it. In the story of a disk that hangs for 8 s under 600 rooms, no gap is fetched, and fewer than 200 questions are asked. Before, each name took three offers a round. Neither change was measured by itself on real nodes. The drop was the largest part of the cost on thirty machines, at 1.8% of the samples, and is still done for each name.

## What is copied first

Each absent seat gives a shard 16 times the places. That was not enough at 2 ms a row, since the store takes jobs in order: each step of the urgent shard waited behind thousands of rows of the others. So a home lets only four pages of whole groups into its store at a time. While it repairs a group that has lost a seat, that is one page and about 32 names. The story needed the first limit at 2 and 4 ms, and after a change to the store the others at 4 ms.

A silent node keeps its seats for 45 s. That stays: a restart takes up to 28 s, and the wait now costs no post. It costs only that groups stop if a zone dies within it.

## Telling of a loss

Nobody can know that a disk which is away is lost, and to record a loss stops the shard. So a home that finds a gap on no seat in reach says so at once, in its log, in `status` and in a metric, and the record follows the operator's word. A commit whose three disks die before any other seat has heard of it leaves no gap. Then the group has lost its majority, which `status` shows.

## What stands in the way

- An heir fetches a name at a time, and placement may choose a sick node as heir ([D1430](bugs/D1430-a-dead-nodes-seats-are-repaired-too-late.md)).
- What a holder owes dies with it. The spares' offers then make gaps, as before.
- After a restart of all survivors, three seats that are declared down still count as a loss, though the spread has kept everything. No seat knows whether a commit was narrow.
