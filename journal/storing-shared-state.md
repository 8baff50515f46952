# Storing shared state

**The problem.** A set of a million elements must cost as little to add to as a small one, removals must leave nothing
behind, and a node starts with some 300,000 small writes. So a value cannot be one stored object, and the causal context
cannot be per key.

## What is stored

This is the layout of the rows that memory has no room for. [Recent ones](healing-under-load.md) are in a log, which came after the figures below.

The design asked for one row per (key, element, dot), and two bitmaps per shard. Three things changed on paper, before any
code; none of the alternatives was built or measured.

- **One row per (key, element, writer).** With a row per dot, adding the same element again and again grows for ever, unless
  each add first reads. Now a writer's later row takes the place of its earlier one, found by one point lookup. It also makes
  a counter "each writer's newest total" with no further rule. Collapsing rows of *different* writers was rejected: a remove
  that saw only the survivor would drop the other's concurrent add. (The earlier row is [no longer removed](answering-after-lost-disks.md) on the spot.)
- **No stored bitmap of live dots.** Repair and removal need an index from dot to row anyway, and that index is the bitmap.
  Only the dots *seen* are stored, only when one is removed, and they are nearly always one run. The price is one pass over
  the index at each start.
- **A hint is not a queue.** A node that takes a write for another shard stores it like any other. Hints, healing and moving
  a shard are then one mechanism: see [repairing replicas](repairing-replicas.md).

Each key also has a small header with its types and row counts. Without it, the type check is a seek that walks over a busy
key's deleted rows.

## The wrong type

An add is blind, so only the replicas can know that the key holds another type, and they may disagree. Taking the write back
after some had stored it looked right, until this case: the new row has already replaced the writer's earlier, acknowledged
one. So a write is refused only if every node declines it, and is otherwise forced on them all. The two types then lie side
by side.

## Figures

Real nodes with TLS on a 32-core machine that was busy with other work throughout (load 30 to 50); one run each unless more are given.

| `bin/verify state` | |
| --- | --- |
| `churn`: 10 million adds and removes of 1,000 elements | disk after each million: 9, 8, 6, 5, 4, 2, 1, 8, 7, 6 MB (mostly the log); heap 22 MB throughout; refilling an empty node took 21 KB |
| `burst`: 3 nodes sharing 4 cores, each writing 66,667 sets, then 166,667 presence entries | 7.6 s and 7.0 s, and in a second run 10.0 s and 9.6 s; reading the sets back took 0.8 and 1.1 s |
| `large`: a set of a million, on the same 4 cores | an add takes 1.37 ms, against 1.34 ms in a small set; paged in 1.1 s, filled in 10 s, deleted in 14 s |
| `death`: a home dies silently under 2,500 writes a second | the slowest write took 176 ms |

| `bin/micro`, 12 shared cores | runs | Pekko, from its notes and not run in turn | aim |
| --- | --- | --- | --- |
| `durable_writes_per_s` | 28,100; and 13,500 and 18,300 while another test filled the same disk; on 4 cores, 19,700 and 22,000 | 1,000 to 1,200 | 20 times: on the edge, 11 to 28 times |
| `keys_to_joiner_s` | 0.5 and 0.8; at first 3.8, 3.8 and 4.3 | 10 to 19 | a tenth: met, [later](keeping-leases-under-a-backlog.md#a-joiner-need-not-wait) |

Of the joiner's first time, moving 15,174 keys was 0.55 to 0.8 s. Before that it got no seat for 3 s, while it waited out the leases
on names that an earlier start might have given. It no longer does.

## Subscriptions were sized for the wrong use

They were written for 7,000 a node, from tree maps and closures. The chat service turned out to hold 66,667, at 1,485 bytes
each with two elements, counting the home's part. Packing a row into one array, keeping up to 16 without a tree, and making a
subscriber one object brought that to 746 bytes. A presence entry takes 157 bytes, which has not been worked on.
