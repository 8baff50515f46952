# Choosing a collector

**Problem.** Nearly all that a message allocates (about 230 bytes) dies at once, but it is stored into 250,000 old processes on
the way. A young collection must scan their cards, which takes 20-40 ms however little survives. The target is a p99 of 10 ms.

## Measured
4 cores a node. Single runs unless said otherwise; rows are from different machines and commits, so compare only along a row.
Each cell is p99 in ms, then cores. In rows with a star, other work turned out to have used some of the cores at times.

| messages a node a second | G1 | ZGC | Shenandoah, generational | others |
| --- | --- | --- | --- | --- |
| two nodes, 1.0 M, 3 GiB, a machine each | 16; 1.8 | 6.4; 2.5 | 2.5; 1.9 | G1 with 64 MB young: 12. Parallel: 23 |
| two nodes, 1.5 M, 4 GiB | 7.1; 2.2 | 3.5; 2.7 | 3.9; 2.6 | |
| `steady`, 1.5 M | 5.1; 2.7 (tuned, below) | | 23; 2.7 | |
| `scattered`, 2.3 M | 10.5; 2.9 (tuned) | | 6.4; 2.5 | |
| `steady`, 1.3 M* | 13; 2.1 | 6.5; 2.8 | | |
| `steady`, 1.7 M* | 35; 3.1 | 86; 3.4 | | |
| `scattered`, 1.9 M* | 4.8; 2.0 | 111; 2.3 | | |
| `scattered`, 2.5 M* | 27; 2.9 | 336; 3.1 | | |
| `steady`, default rate, three runs in turn | | 1.6-1.8; 0.68 | 1.2-1.5; 0.68 | |

| | G1 | ZGC | Shenandoah |
| --- | --- | --- | --- |
| `node-death`, 1.8 GiB: recovery | 6.0 s | 7.3 s | 7.5 s |
| the same: bystander p99 in the worst second | 477 ms | 1,163 ms | 502 ms |
| `partition`: replicas agree after | 20 s | | 40 s |
| heap a process after a collection, as reported | 1,049 B | 1,623 B | 1,943 B |

## Choice
G1, with as large a young generation as fits: the pause is the same, so it should be rare. A concurrent collector wins only in a
narrow band, at a steady rate with a core to spare. Beyond it, and in every storm after a fault, it takes the core that the
node needs. With 2.5 million processes and 24 GB, ZGC began too late, stalled allocation for 3 s and ended every stream.

That left the pauses, not the CPU, setting the capacity of `steady`. A pause's log showed 14 of its 22 ms in scanning 337,000
cards. Nearly all were clean again, since a mailbox is empty microseconds after it was written to, but G1 had not looked yet.

| `steady` at 1.5 M, `scattered` at 2.3 M | pause | p99 | cores |
| --- | --- | --- | --- |
| cards of 128 bytes | 20-26 ms | 12.9 and 8.9 ms | 2.5 and 2.5 |
| and refined concurrently, leaving 1% of the pause goal for cards | 9-13 ms | 5.1 and 10.5 ms | 2.7 and 2.9 |

The fault workloads above were compared before this step. Later most messages [stopped making cards](scheduling-the-main-job.md), and
pauses fell to 3 ms. At 2.8 M a second on two nodes G1 then had a p99 of 4.7 and 5.7 ms, Shenandoah 27 and ZGC 171.

## In a recovery
We asked again once recovery had a [lower class](classes-of-work.md), since a prototype had then reached 13 to 23 ms with a concurrent collector, against 117 with G1. That was before topics.
These are single runs of one commit: four nodes of 4 cores, of which one dies, with 1.4 GB of heap, which for each process is a little more than a node of 3 GB has.

| | worst second, ms | recovery, s | pauses in the recovery | cores over the run |
| --- | --- | --- | --- | --- |
| **G1**, two runs | **276, 121** | **4.7, 4.8** | one of 40-90 ms | 1.4 |
| G1 with a young generation of 96 MB | 369 | 4.9 | a dozen of 15-40 ms | 1.4 |
| generational Shenandoah | 307 | 6.1 | up to 24 ms | 1.7 |
| ZGC | 893 | 5.8 | allocation stalled | 1.7 |

Two earlier commits gave the same order: 1,790 ms for G1, 2,410 for Shenandoah and 2,790 for ZGC; and 920 for G1 against 1,800 for Shenandoah, which fell back to stopping the node.

**G1 stays.** A recovery allocates about a gigabyte in two seconds, while the live data grows by a third. A concurrent collector then takes most of a core, just when there is none to spare, and in this heap it still falls behind.
The price is that G1's one pause rules out a worst second of 30 ms. We did not run the concurrent collectors on 2 cores or 1, or at 500,000 messages a second: they lost with 4 cores at the default rate, for want of CPU and heap, and those cases have less of both.

## Wrong guesses
- We expected ZGC to win, as it does for Pekko, and had already made it the default for large heaps when `scattered` came in.
- A small young generation was to make the pauses short. They shrank to 5-15 ms and came several times a second.
- Counting live objects with a class histogram is exact under every collector. Under ZGC it also stops the node for longer
  than a lease. The report's heap figure therefore includes what a concurrent collector leaves behind; compare it under G1.
