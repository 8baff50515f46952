# Moving seats without losing a majority

## A seat is never swapped in one step

The first design let a group "gain, lose or replace" one seat per view. Replacing is not safe: `{a, b, x}` is a majority of
`{a, b, c, d, x}`, `{c, d, y}` is one of `{a, b, c, d, y}`, and they share nobody. A name could have two holders. So a replacement is two steps:

```
[a b x | c d]  ->  [a b y | c d x]  ->  [a b y | c d]        homes | other seats
```

A seat whose node is gone is now [replaced in another way](replacing-a-dead-seat.md). Otherwise we add before we drop. Dropping first would leave a group of 5 able to lose only one more node, and a group of 3 with two homes.
The newcomer takes the position of the node that it replaces at once, so copying starts with the first step, and goes to the node that keeps the data.
The seat at the back is by definition on its way out, so a new leader needs no memory of the plan.

A seat is dropped only when all three homes have settled: see [answering after lost disks](answering-after-lost-disks.md).

If one of the three nodes that stay is destroyed while a fourth leaves, the leaver used to lose its seats, although nobody could take them
and it could not hand over. Now its leaving is called off until a node joins.

## Greedy, not hashed

Rendezvous hashing needs no state, but shares 512 shards unevenly: 120 nodes would have 12.8 homes each, give or take about 3.5. That is
arithmetic; we did not build it. Since the view is agreed anyway, the leader simply improves it: first spread the homes over zones, then
take a home from the busiest node for the idlest, then the same for the other seats. In zones of equal size, no two nodes differ by more than one home (3 to 999 nodes).

The worry was that greedy steps would move the same data twice. Balancing therefore starts from the busiest node, and waits until no repair is under way.
Counted by `ReplicaPlacementTest`, in three zones:

| Nodes before | 4 | 5 | 9 | 30 | 120 |
| --- | --- | --- | --- | --- | --- |
| A join: homes moved / the newcomer's share | 256 / 256 | 256 / 256 | 128 / 128 | 46 / 46 | 12 / 12 |
| ... views until at rest | 3 | 8 | 4 | 4 | 4 |
| A loss: homes moved / the lost node's share | 256 / 256 | 256 / 256 | 171 / 171 | 52 / 52 | 13 / 13 |
| ... views until at rest | 2 | 2 | 5 | 3 | 5 |

## The price

- Each view takes a lease, about 3 s, to settle. Growing from 3 nodes to 120 takes 40 s, which is why a founding waits for all the expected nodes and places them in its first view.
- Zones outrank balance. A zone with one node is a home of every shard.
- One group that cannot settle, such as one with a silent home, holds up balancing everywhere. It does not hold up the repair of other groups.
