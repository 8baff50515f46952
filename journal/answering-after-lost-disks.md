# Answering after lost disks

**The problem.** About one simulated run in 10,000 gave a wrong answer: a read without an acknowledged add, or a removed element that
was back. Five such bugs had been [fixed one by one](repairing-replicas.md), each with a further condition on the same two rules. This
time we asked what those rules rest on.

## When a replica may answer
A home that has compared its copy with every seat answers. That is sound only if **three seats have every fact, less the disks that were
lost**, and nothing kept that true. Three of the four open seeds were this one bug. A group of five that shrank dropped its silent home in
the very step that promoted an empty heir; the other two homes then lost their disks, and nobody waited for the last copy. In one seed the
missing fact was an add, in one a removal, and in one the add that a remove should have seen.

Now a home first changes places with another seat, and a seat is dropped only when all three homes have settled. Stating it so showed two
more ways to break it, which no seed had found: the heir falls silent as well, and the former home is dropped in its place; and a group
shrinks below three seats because one node is leaving while another is removed. The first we saw on paper, and the second took 12,000 runs of
the new scenario below. The price is one more view, about 3 s, when a cluster of five loses a node.

## When a remove may be acknowledged
It must undo its node's own acknowledged adds. It used to reason about where they must be: on the homes, or on the node's own disk, or,
if that had failed in the last 3 s, on one of the others unless three were missing. Two wiped disks broke the last step.

| Option | |
| --- | --- |
| Refuse while the node's own disk fails | Closes that seed only. A home that caught up a moment before the add landed misleads it just as well |
| Remember the rows in memory | No bound, and no moment at which one may safely be forgotten |
| **Remember the dots** | One run for each shard. The query carries it, and each node says which of those it has never seen |

A remove goes ahead only if every such dot was seen by somebody who answered. It no longer reasons about disks or time. If three disks are
lost for good, that node's removals in the shard are refused until it restarts. We weighed writing the dots off once all members lack them,
but a node that was removed while silent can come back with one.

## A removal that only one disk knows
A replica that met two rows of one writer at one place removed the earlier on its own. So: add; add again beyond a cut; one home meets
both; a remove sees only the second row there; that home loses its disk; and the first add is back. We had taken this for a curiosity,
and the new scenario found it within 150 seeds.

Whatever the writer does, some replica hides the row first: we went through refusing such removes, a tombstone row, a fresh writer id and
a note in the later row, and each left a gap or refused too much. So **a replica now removes nothing on its own**. The earlier row moves
to a position of its own, and readers heed the later. The writer is told, and removes it on three disks before it acknowledges. A repeated
add therefore costs two writes, and one that met its predecessor only in repair leaves a row until the element is removed.

On the way we found, by reading, that a row which arrived *after* its successor was reported as replaced too. Its writer would have removed
it everywhere, while the successor might be on one disk.

A remove with an unknown outcome hides a row in the same way. At first a node remembered its last 50,000, and the same remove made again named
their dots too. That did not help a second remove on another node, so now [every removal leaves a trace](completing-half-done-removals.md).

## A scenario that aims
Most checks bite only on what was written before a calm, and random faults seldom follow a calm with five blows to one group. `siege` does
just that, some of them timed by the group's next step, and its nodes remove what they have just added. The old code fails 6 of its
first 1,500 seeds. At first it failed more than half, through the scenario's own mistake: a retried add may land after a later remove.

## The runs
| Code | Runs of 120 s | Violations |
| --- | --- | --- |
| `08b40d9` | 59,900 | 2: the group that shrank below three seats, and a [seed that nobody looked for](founding-a-cluster-once.md) |
| `e835072` | 65,700 | 0 |
| `aa34e01` | 122,200: 52,800 `membership`, 19,150 `siege`, 17,800 `stack`, 13,050 `state`, 9,600 `names`, 5,000 `keeping`, 4,800 `streams` | 0 |

One `stack` seed once did not replay on another machine, and we did not find why. 600 seeds gave the same digests on pairs of machines, and
350 of the old code did under another collector and other identity hashes.

## What moves
`MovingSharesTest` counts the rows that replicas take in, of 30,000 copies in 128 shards. On 4, 6 and 12 nodes a join moved 4,980, 3,230 and 1,830,
and a drain 10,000, 4,870 and 2,290: each time exactly that node's share.
