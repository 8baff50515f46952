# The loops of the logs

Dense nodes with durable posts collapsed with no fault. In each loop below, being late added work. The rule now is that whatever is sent again has a budget, and that background work has a share.

## Every loop, with its budget

| Loop | It runs when | Its budget |
| --- | --- | --- |
| A round's hedge | A seat is later than 10 ms and twice the usual time | `HedgeBudget`: a tenth of the node's requests that succeed, and 256 at once. It goes only to a seat that is not late |
| Replacing a stalled seat | A seat has answered nothing for 0.5 s, or up to 3 s while rounds are slow | Once for each round and seat, and only by a seat that has not stalled |
| Asking a seat that has declined | Each 10 to 250 ms, while the round lasts | One request in 100 ms for each seat and shard, until one is accepted |
| A new ballot after being outbid | The holder still has the name | Until 5 s after the opening began, each through the window of `Openings` |
| Reopening a log | Too few seats have answered for 5 s | Never for slowness. At most once in 5 s for each name, through a window of 1 MiB |
| A commit that a slow seat has missed | Its window was full when the round ended | It is sent once. After a second, only the highest of each name, within 16 MiB and a quarter of the window |
| A merge for a third copy | A commit was declined or did not fit, a stream began, or a member went | After a lull, or each 30 s. Four shards at a time, and none beside more urgent merges |
| A merge for a vote or a step | A start, or a change of the group | 128 shards at a time, and 0.5 to 4 MiB of pages. A failed one begins again after 25 to 800 ms |
| A sweep | Each hour, for each shard | As a merge for a third copy. One that fails is not repeated |
| A repair | A home lacks blocks, or a spare has some | 512 names at a time, and 0.5 to 4 MiB of transfers. One that fails waits 500 ms. It passes over a seat only after 2 s of silence |
| A read's hedge | A seat is 250 ms late | `HedgeBudget`, unless the seat has answered nothing for that long |
| A read's next try | No seat had the records | 128 of them at a time, each after 100 ms and for 5 s. They leave the places of first tries, which are 256 for pages and 1,024 for keys |
| Opening a store that has failed | Each second | Jobs fail at once meanwhile |

A seat that owes 4,096 replies is asked no further question. Each queue of the store holds 65,536 jobs, and the reads, merges and repairs of a node whose stream has ended are not run.

## The store's shares

| Queue | In each batch | On a full store |
| --- | --- | --- |
| Commits | Up to 4 MiB | Half, or more |
| Reads that somebody waits for | A quarter of the time since the last batch, and at least 1 ms | A quarter |
| Merges | An eighth, and at least 1 ms | An eighth |
| Repairs and expiry | The same | An eighth |

The time is measured, so a cold disk counts too. While commits come, merges and repairs together take at most half of the thread's time. With none for 100 ms, as after a restart of all nodes, they take all of it.

No job overtakes an earlier commit. A merge's answer must have every commit that was let in under the former roster, which the single queue had ensured by accident of its order.
