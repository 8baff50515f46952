# Repairing replicas

**The problem.** With 1 GB stored, a heal may ship twice what is missing plus 1 MB a node, and must be over in 3 s. A node may
come back with any disk, and must not answer with less than it once had.

## One round trip instead of a tree of hashes

The design compared hashes of bitmap ranges, level by level. That has a race, found on paper: by the last level the sender
has newer facts in ranges that matched earlier, so a removal can travel without the row that replaced what it removes. If the
sender is then destroyed, an acknowledged value is gone and nothing stands in its place.

What was built needs no levels. The dots that a replica has *seen* are one run for each writer, so it sends them exactly, and
the missing rows are a subtraction. Only removals are scattered; they go as one hash for every 64 runs. The answer is worked
out at one instant, and carries removals only along with the last rows. A shard is pulled from one node at a time, or two
homes and two hint holders would each ship the same row.

`bin/verify state heal` stores 1 GB on six nodes and cuts them 3 against 3 for 30 s, with writes on both sides. In its one
full run, on 4 busy cores, 6.25 MB crossed the network (counted by the kernel, with TLS, TCP and pings) for 3.81 MB of rows
that replicas lacked (counted by the nodes). After a second cut, every replica and subscriber was seen to agree between 2.35
and 2.90 s, which leaves little slack.

**What grows.** A writer's id is new at each start and is never retired. Measured with 24,000 of them in one shard, which is
100 deploys of 120 nodes that use presence: 23 bytes each on disk, 244 on the heap, and 23 in every pull of that shard, which
then takes 550 KB and 21 ms to prepare. With 13 shards a node that is 76 MB of heap. With 240,000, which is 1,000 such deploys, a ledger
loaded as at a start took 79 MB, its outline 5.5 MB and 114 ms, and the answer to that 302 ms (on busy cores). Retiring ids is not built, and a long-lived
large cluster needs it. Holders of hints were at first sent the whole outline too; now they get [only their own writers' part](healing-under-load.md).
A pull now has [a digest](bugs/S8-old-writers-make-heals-slow.md) in place of most of such an outline.

## What the simulator found

The first 60 seeds passed; 9 of the next 700 did not.

- **Empty answers (8 seeds).** The first rule let a starting home answer if at most one member was out of reach, "since a write
  is on two other nodes". Two wiped homes and a third away broke it, and before any run it was tightened to "a home that has
  caught up, or else every seat". That was not enough. A node still told membership that it had settled once it had all that
  it could *reach*, so the group moved on, dropped the absent holder, and the rule was met by nodes with no data. Now a
  node has settled only when it has caught up, and only an operator can excuse a seat. The cost: if all three homes restart
  and a seat is dead, reads of that shard wait for `down`.
- **An acknowledged remove that missed the node's own add (1 seed, then 1 of the next 2,000).** A node keeps its own copy of a
  write that missed a home. First that copy's disk was slow, and the remove did not wait for it; then it was full. A remove
  now always waits for its own node, asks every member in reach when a home is missing or a cut has just healed, and is
  refused if the node cannot vouch for its own writes.

After these fixes 3,000 fresh seeds passed. They did not find everything: reading the code then turned up a removed element
that returned after a repeated add, which the scenario cannot see because it adds each element once. With that fixed, 600 more
passed.

## Can the checks fail?

Bugs planted one at a time, with up to 100 seeds each:

| Planted | Caught |
| --- | --- |
| acknowledge after two copies; without a sync; use a writer's id again | seed 1 |
| forget a hint when two homes have it | seed 1 |
| forget it although more has arrived since | 4 seeds |
| answer reads without catching up; do not store removals; never clear presence | seed 1 |
| retry with a new delta | seed 4 |
| keep no own copy of a write; send a dead process's removal only once | **no seed**; each now has a test that fails without the rule |
| trust a confirmation from another view | **no seed, and no test**: the rule rests on reasoning |
