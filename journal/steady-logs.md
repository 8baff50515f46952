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
| A read's hedge | A seat is 250 ms late | A `HedgeBudget` that only reads earn, unless the seat has answered nothing for that long |
| A read's next try | No seat had the records | 128 of them at a time, each after 100 ms and for 5 s. They leave the places of first tries, which are 256 for pages and 1,024 for keys |
| Opening a store that has failed | Each second | Jobs fail at once meanwhile |

A seat that owes 4,096 replies is asked no further question. Each queue of the store holds 65,536 jobs, and the reads, merges and repairs of a node whose stream has ended are not run.

## The store's shares

| Queue | In each batch | On a full store |
| --- | --- | --- |
| Commits | Up to 4 MiB | Half, or more |
| Reads that somebody waits for | Half of the time since the last batch, or three eighths beside merges | The same |
| Merges | An eighth | An eighth |
| Repairs and expiry | An eighth, unless reads wait | The same |

Each has at least 1 ms of a batch. The time is measured, so a cold disk counts too. While commits come, merges and repairs together take at most half of the thread's time. With none for 100 ms, as after a restart of all nodes, they take all of it.

No job overtakes an earlier commit. A merge's answer must have every commit that was let in under the former roster, which the single queue had ensured by accident of its order.

## What each change gained

The simulated figures are from `SteadyStoriesTest`, each test of which has one cause. For them the simulator's disk takes time for each byte or row, and the store's clock shows that time.

| Change | Before | After |
| --- | --- | --- |
| The hedges' budget: requests for each commit, when all five seats are behind | 4.9 | Under 3.4 |
| Probes: requests for 2,000 commits in 2 s, while two of three seats decline | 50,000 | Under 7,000 |
| Copies for a late third seat: comparisons after it has hung for 0.8 or 4 s | 66 | None |
| The store's shares: the slowest commit while an empty seat merges | 1.18 s | Under 0.2 s |
| No deadline while seats answer: entities that a burst of saves costs their names | Over half | None |
| Pages of 512 heads in place of 128: comparisons after a seat of 5,000 names comes back empty | 166 | Under 100 |
| The merges' window: reads that fail on a slow link | 57 of 120 | None |

The cache was measured with `SeatCommits`, changed to 200,000 names at 40,000 commits a second, on a heap of 17 GiB. The three ran in turn, twice, on two cores of a busy machine. The second row also has RocksDB's new settings.

| | The store's thread, µs a commit | All threads | Reopening, s |
| --- | --- | --- | --- |
| One limit of 256 MiB | 10.5, 10.9 | 17.5, 16.6 | 5.2, 5.9 |
| Idle names stay, with a journal of 256 MiB | 9.2, 8.5 | 15.0, 13.0 | 5.3, 4.9 |
| The same with a journal of 1 GiB | 6.8, 6.6 | 10.6, 10.3 | 14.1, 13.7 |

The longer journal lost, since it adds 9 s to every restart. What remains of the cost is that each name's rows are written once for each length of the journal.

Each of these runs on real nodes was made once, with the sign-ins' searches switched off.

| Run | Code | Outcome |
| --- | --- | --- |
| The gate's `four`, on 32 quiet cores | All but the lines of reads and the merges' window | It passed, with a p99 of 54 ms, nothing refused and 4.3 cores a node. Batches were 1 ms old |
| Four nodes of 4 cores, with 66,667 rooms and 8,800 posts a second each | `b09d7e51` | It passed, so that size does not show the collapse |
| `empty-return-hard` at four fifths, on 16 cores | As `four` | No collapse. All were live 19.5 s after the death, and the return cost no second a p99 over 250 ms. **It failed its audit:** the last signal came after 5.08 s, on saturated cores |
| Six nodes of 2 cores that were 87% busy in calm, and one death | All | No collapse. All were live after 18 s. **It failed its audit** on late signals and slow sign-ins. The repair raised the p99 to 2.5 s for 15 s, and had not ended after 35 s: five sixths of all groups took a step, and the merges got about a twentieth of a core |

The gate's `five`, with memberships in records, **fails its audit** on sign-ins of over 5 s, in each of these single runs. It no longer collapses.

| Code | All live after | Slow sign-ins | The store |
| --- | --- | --- | --- |
| Reads with a quarter, and one budget | 18.5 s | 1,432 | 12,000 reads waited, for up to 4.9 s. Batches took 24 to 30 ms |
| Reads with half and their own budget, and gathering, on a noisy host | 23.6 s | 235,000 | 844 reads waited, for 220 ms. Batches took 41 ms, and 1,000 to 2,000 repairs waited all through calm |

Whether the host or the change made the second run worse is not known.

## Wrong guesses, and what was left

- **One loop is probably still open.** In a group of five, a round avoids a home that is late, which takes no budget. The spare that stands in then offers the name to three homes, and the late home fetches it. By reading, that costs about ten commits, and so does a hedge, which the budget counts as one. The repairs' share bounds this at half of the thread, but longer batches make more homes late. That would explain the repairs in calm above. Avoiding only a home that is far behind, and charging a hedge its true cost, were not tried.
- **Reading blocks off the store's thread** was not built. Their scans took a quarter of that thread's CPU after a death.
- How long an heir takes to merge at the density of `thirty.json` was not measured.
- **A fixed 500 ms for a stalled seat** brought the storm back, with 4.8 requests a commit. A seat that is far behind answers in large batches, and is silent between them. So that time follows the usual one too.
- **Merged names were first cached, and dropped once written.** Until then they still pushed out the idle names of commits. Writing them straight to their rows also spares the journal.
- **One budget for the retries of declined requests** was not built. Shards that stay down would use it up, and starve those that have come back.
- **One budget for commits and reads** let the commits pay for a hedge of nearly every read. In the gate's `five`, a seat then had 12,000 reads waiting for up to 4.9 s, where all askers' windows together hold 5,600. Reads also had only a quarter of the store then.
- **A pause between the store's batches** was first left out, since it cures no collapse. But tiny batches kept smaller clusters above their capacity in calm. With 0, 1 and 2 ms, swapped every 5 s on three nodes, the store's threads took 0.57, 0.43 and 0.35 cores, and the protocol's 0.24, 0.21 and 0.20. Each message of commits now earns 0.4 ms, up to 2 ms, so an entity that saves in sequence does not wait.
- A share is a share of the thread's time on the clock. On a node without idle cores, background work therefore gets little, and the repair takes longer.
