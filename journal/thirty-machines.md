# Thirty machines, a power cut, and 120 with durable posts

## The questions that one machine cannot answer

1. Does a real loss of unsynced writes, on all nodes and under load, lose anything that was confirmed? A kill keeps the page cache. Five machines will do to try the check, and the scripts over a network.
2. `thirty.json`: can 19 survivors take half as much again at once? One machine holds four such nodes.
3. Is a dead node's share copied within 30 s? Its repair begins after 60 s, and a zone dies after 90. Until a group has dropped the dead seat it has six, and needs four. About 57 of 512 groups would be left with three, for good.
4. `full-scale.json` with durable posts: what do the log's packets cost among 119 peers?

## The arithmetic

| | `thirty` | `full-scale` |
| --- | --- | --- |
| Posts; frames to relays, a second | 400,000; 1.87 million | 133,000; 490,000 |
| Memberships; relays; a client in a room | 14.7; 9.3; 36.7 million | 14.8; 7.2; 36.9 million |
| Posts on a survivor's disk at the end, at 200 bytes and three copies | 3.4 GB of 8 | 0.2 GB |
| All ledgers | about 8 GB | about 4 GB |

The audit takes an eighth of its heap for each pass over the ledgers, so one more machine with 24 GB reads them three times.

## The machines

They are virtual, and **all traffic passes through tunnels on their own cores**, which took about one core. A round trip took 0.9 ms at best and 7 to 21 ms under load. One machine of ten lost half its cores to its host.
So the large runs had six to eight spare machines, and **left out those with the most stolen time** since their boot, after a few seconds of spinning on all cores. Each run was made once.
When the first large run began, `dense-death` had passed once on one machine, with scheduler changes that were not kept, `zone-loss` one run of three, and `partition` none.

## Rehearsals on one machine

| | |
| --- | --- |
| 9 small nodes on 4 cores, twice | **Failed**: streams ended during the set-up, and once a heal missed P4's 3 s. Nothing was missed |
| 6 on 4 cores; 9 on 8. A cut, a death, and a zone 90 s later | Both passed |

## Nine machines of 4 cores

| | |
| --- | --- |
| A power cut at half of `thirty`'s density | **The check failed to finish** on eight nodes: some histories were refused for 150 tries. We think that one reader had started most rooms; the check now starts them first and reads fewer pages at once |
| The same at a tenth | 208,509 posts and 451,349 memberships read back, none wrong |
| The same with `fsync` made to do nothing | The check found 78,756 posts lost, and nearly all memberships |
| `thirty`'s events at a quarter | **Failed**. One death took 7.9 s. Its repair had not ended when the zone died, and 6.5 million deliveries were missed: [N460](bugs/N460-a-zone-dies-during-a-repair.md), [N461](bugs/N461-replacing-a-zone-stops-its-groups.md), [W462](bugs/W462-the-audit-counts-a-killed-nodes-last-moment-twice.md) |

For N460 we also weighed dropping a lost seat before its data is copied, which gives up a copy, and a seat without a vote, which is right for any size of data but changes every quorum. Neither was built.
After the fixes, 300 fresh seeds each of `membership`, `logs`, `records`, `state` and `names` passed. **No run on machines has shown these fixes to work.**

## Thirty machines: calm, and a power cut

At `aa6e6e82`, 30 million processes were up in about 100 s. They carried 400,000 durable posts a second for 115 s on 4 of 8 cores, though one starved node refused a third of its posts, and one stream ended in the warm-up.
Then all machines lost their power. **All 45.1 million accepted posts and 14.7 million memberships were read back, and none was wrong.** But the two million rooms took 8 minutes to run again: [D463](bugs/D463-openings-time-out-in-their-own-queue.md).

That build changed the least time between a stream's flushes every 8 s. Each cell is one such slice, with the log's hedge at 10 and at 100 ms.

| Least time | Packets a second | Round trip p50, ms | p99 |
| --- | --- | --- | --- |
| None | 10,700 | 201; 214 | 713; 721 |
| 3 ms | 6,400 | 191; 146 | 594; 502 |
| 6 ms | 4,100 | 120; 138 | 348; 762 |
| 12 ms | 2,300 | 98; 104 | 247; 334 |

So the beat of a busy stream now grows with the number of streams, to 5 ms among 29. That rule is not the one that was measured, and it has not been measured alone. A model review noted that it can also put a lightly loaded stream on the beat, which adds up to 5 ms a hop on 30 nodes and 10 on 120.
A p99 of 25 ms is out of reach in any case: each node pauses about 100 ms for a young collection every 15 s, and a post passes five nodes.

## `thirty.json` failed

At `0d5451cd`, on other machines, calm took 4.8 cores and had a p50 of 300 ms. **At second 20, before any fault, the p50 rose to 4 s, and the cluster never recovered.** Commits passed their 5 s, so rooms were given up and opened again without end, while posters retried.
Both faults then met a cluster that was already overloaded. The first repair had not ended when the zone died.
The audit counts 72 million failed posts, 10.9 million missed deliveries, 312,380 lost, 69,527 late signals, 106 gaps and 8 repeats. The benchmark lost some clients' positions too, so 16 million deliveries are unaudited. **None of those was traced**, and the ledgers were not kept. Nor is it known whether the code or the machines made the difference from the run before.

At the collapse each machine still had over one idle core, and syncs and round trips were as before, so we suspect one of a node's single threads. That run had no profile. The longer beat and D463 are among the changes between the two builds.
`AgreedRead` also threw a `ConcurrentModificationException` 25 times.

## `full-scale.json` with durable posts ran, but was not audited

It ran to its end at `0d5451cd` on 120 machines of 4 cores. **A limit of 70 s in our own script ended the gathering of the ledgers, and they went with the machines.** So missed deliveries and the promises' deadlines are not known. These figures are from each node's own records.

| | |
| --- | --- |
| Calm round trip, p50; p99 | 132; 594 ms. No bare echo was run |
| Packets that a node sends a second | 8,550. An earlier release without durable posts sent 8,300 |
| Cores of the JVM; of the machine | 1.9; 3.2. That release's JVM took 0.9 |
| Posts that clients saw skipped; repeated; reordered; corrupted | 0; 0; 0; 0 |
| Gaps for a position that was not allowed; other gaps | 0; 0 |
| A client's rooms that were live at the end; that were not | 36,923,445; 0 |

The audit would have failed: streams went on ending until the run was over, over a minute after the heal, mostly those of one node that lacked cores. The count of packets may only be what the tunnels can carry.
All runs together took 387 core-hours, about 80 of them on a cluster that was left idle.
