# Slowness makes no work

**Problem.** Dense nodes with durable posts collapsed, and stayed so after the cause had gone. Each collapse was a loop in which being late added work. This page is about all but [the logs](steady-logs.md).

## How we looked

Four nodes of three cores had three eighths of `four-of-thirty.json`, so the same density for each core. One node was held to one core for 30 s, and then all were offered eight times their rate. Three times was carried whole at this size, since one thread of the log serves fewer cores.
The searches for past memberships were off, or gone. **Each row is one run,** with a profiler, beside other work on the machine.

| Code | The node that was held | The surge |
| --- | --- | --- |
| `b09d7e51` | **It never recovered.** 25 s later 187,000 readers were not live, it had lost 13,000 rooms, and a turn waited over a second | At three times, nothing was refused |
| An urgent process for the leases; the owner's limit by the node's probe alone; the door waits for receipts | All live after 4.1 s. It lost 3,580 names, and 353 signals were late | 59% of its best rate |
| The logs' budgets; the owner's window, ungraded; the door by open requests | No name lost, and 14 signals late | **93%** of its best rate, at a p99 of 418 ms for accepted posts. Refusals ended with it, and their retries 10 s later |
| The graded window; one advice for all retries; the chat with one record for each user | **All live after 0.1 s, and the audit passed** | Not run |

The rows have several changes each, so only the simulator's figures below say what one gained by itself.

At full size, on 32 quiet cores with a profiler, and once each:

| Workload | Result |
| --- | --- |
| `four-in-a-surge` | The audit passed. It accepted 128,800 posts a second, **89.7%** of its best 5 s, and was calm **6 s** later. The targets are 90% and 5 s. The store was the limit, on 6.2 of 8 cores |
| The same without the profiler, once a lasting overload sends retries away | **94.1%.** Setbacks ended 1 s after the surge, and the late retries were gone, but 993,000 posts failed in place of 726,000. The report said calm after **18 s**, since a young collection passed its limit. **The audit failed,** on 25 unconfirmed joins and leaves, which were not traced |
| `four-with-one-starved` | The audit passed. No stream ended, all were live at once, and 404 posts failed |
| `bad-evening`, `faults-in-a-surge`, `quiet-rooms` | The audits passed, with durable posts |
| `dense-death` | The audit passed, but it carried only 83%, and refused posts for 25 s. With retries sent away, and on a noisy host, it carried 81.5% and **failed**, on slow sign-ins and four missed deliveries that were not traced |
| `five` | **The audit failed,** on slow sign-ins and unconfirmed posts over 10 s after the death. Reads of history waited 4.9 s in the store |

## Leases go first

The chat's lease waited behind the workers' queue, and [its lapse kept that queue long](bugs/O1280-a-lapsed-lease-keeps-itself-lapsed.md). The names' leases and the pings already had threads and a lane of their own, and none of those ran out by itself: names were lost to slow commits.

| Option | |
| --- | --- |
| **A flag of the process, as in Erlang** | Chosen. It covers timers and messages from any sender, and changes no order |
| A class of work | Not built. Timers are live, and a class ends after some hops |
| The front of the queue of arrivals | Not built. One busy process would starve the network's messages |
| The urgent lane for its messages too | Not built. They would overtake links and be overtaken by signals. With admission the live lane stayed under a second |

## One decision at each end

The **door** refuses by the wait of its probe, and while the node has too many requests open. The **owner** refuses in `EntityPublisher.refusal`.

| Check | Now |
| --- | --- |
| `HeldLog.isOverloaded` | Deleted. A full disk still refuses |
| The node's bytes on their way to disk | `OwnerAdmission`, fed by the replicas' backlog and by the time of commits. `WriteBudget` remains as the bound on memory |
| `Submissions` | It feeds the door, which closes before the bound |
| The room's mailbox, its room for keys, paused relays, `Pace`, `trySend` | **Kept.** Each guards one topic or one link, where the node's figures show nothing. Without them a mailbox overflows, a key is forgotten or readers get gaps. Their refusals now share one advice on when to retry |
| `Allowance`, `Session.isTooLate`, `Submitter` | **Kept.** They are a client's quota, a post's deadline and the pace of a slow client |

So fewer checks went than we had meant. In `SlowStoreTest`'s first form the disks took about 1,400 requests a second, and 6,000 were offered for 6 s.

| The owner's rule | Unconfirmed, of 36,000 | 2 s after the surge |
| --- | --- | --- |
| None | 29,610 | Nothing is answered |
| A limit that halves for each 100 ms that the quickest commit takes | 13,259 | Nothing is accepted |
| Half a second of the stored rate, once the quickest commit takes 600 ms | 12,166 | Nothing is accepted |
| The same, or once the replicas' backlog is 600 ms | 2,296 | Calm |
| **That window, twice as wide for each 100 ms short of 600** | 0 | Calm |

**Wrong guess: a wait shows an overload in time.** A store that batches takes three times as long over each batch as over the last, so the first late commit ends seconds into the surge. And a limit without a memory opens whenever the queue has drained, and overshoots again.

**Wrong guess: the door should wait for the store.** [A round that lasted until its first receipt](../experiments/door-by-receipts) counted an eighth of that wait. Merges kept commits slow whatever was admitted, so the door narrowed with a fifth of the cores idle. A window of open requests cannot do that.

## The heap

`HeapShare` has every bound that follows the heap, and its test adds up those that an overload fills: 64%. The streams went from a quarter to a 16th and a protocol's inbox from a 32nd to a 64th, on large heaps. Retry keys, caches and the ports' guards are listed but not summed, since an overload does not fill them. **With them the sum is over 100%.**

## Every loop

| Loop | What bounds it |
| --- | --- |
| **Clients** retry a refused post | `retry_after_ms`, which grows while over one request is refused for four that are admitted. At the door new posts go first |
| **Topics:** a relay looks for its owner again | 2 ms, doubling to 0.5 s, or to 2 s while over 8,192 relays attach. One attempt at a time |
| A relay follows former owners | Five pauses of 200 ms |
| A relay fetches | One fetch at a time for all its readers, and one after each attachment. During a move's copy it asks every 20 ms |
| An exporter fails | A backoff from 100 ms |
| A request goes to an owner that is full | Eleven for ten that it answers. The gateway refuses the rest ([T2092](bugs/T2092-a-full-owner-is-sent-all-that-it-refuses.md)) |
| A topic reads its keys | 2,048 reads at a time, of which 512 for older keys. A begun reading goes first, and an owner does not read again what it has had |
| The door's probe seeks a peer | One ping in 10 ms |
| **Names:** a look-up asks a second replica, or all | A `HedgeBudget` for each. After a second it asks all |
| A search, a claim or a start is tried again | 4 ms, doubling to 200 ms, or to 1 s in a crowd. Each try waits in a `JobBacklog`, and that time does not count. It ends with its asker, and waits without trying while a cut blocks it |
| Seats remind the next owners of orphans | About 2,000 names a second for each seat |
| A slow read of the ledger | Once more, after 1.5 s |
| Removals from the ledger | 128 at a time |
| An entity or a child restarts | Its restart limit and backoff |
| **State:** a read moves on from a slow home | Each home once, after `Patience`, which grows when most are slow. 512 of recovery's for each peer, and 2,048 in all |
| An agreed read asks again | Every 200 ms for 4 s, with one read open at each home, and only while homes differ or may change |
| A write asks a stand-in | `Patience`, within a window of 2,048. Passing over a node that still answers takes [a hedge](bugs/S1520-a-busy-home-doubles-its-writes.md). A silent one is always passed over, since the write's deadline needs it ([S413](bugs/S413-hints-never-end-under-load.md)) |
| A refused write is retried | `RetryQueue` pulls two for each write that ends. Otherwise 20 ms, doubling to 0.5 s |
| A subscription seeks a home | Every 500 ms, 64 at a time for each home |
| Presence is removed again | Every 250 ms for each shard |
| Hints and anti-entropy | An offer every 750 ms, and a few bounded pulls at a time |
| **The chat:** a forwarder reads its record again | 50 ms, doubling to 4 s |
| A change is tried again | 20 ms, doubling to 0.5 s |
| The rest of a membership is read again | 50 ms, doubling to 2 s |
| A session seeks its forwarder | 4 ms, doubling to 300 ms |
| Sign-ins | 2,048 at a time, of which half stop counting every 250 ms |
| Presence is written again | After a second, with 16,384 in flight |
| Forwarders wait for a lease | They are woken, 1,024 at a time |
| A change is spread | Every 100 ms for 4 s |
| Leases are renewed | Twice a second for each node, or ten times while one has lapsed |
| **The cluster** dials | Every 200 to 500 ms for each peer |

## What is left

- **A node that lacks cores keeps its clients.** It [hands over its rooms](bugs/O1522-a-starved-node-delays-all-others.md). If that is not enough it refuses its part of the posts, and catches up when the cores return.
- **No report has called a surge over within 5 s.** Once the advised wait passes 2 s it becomes three quarters of the overload so far, so clients give up posts that they would have delivered late. What that costs after a death is not known, since the two runs had unlike hosts.
- **On full cores a recovery gets too little.** `dense-death` on three cores a node **failed its audit**: the displaced clients took 32 s to sign in, and it carried 91%. Recovery is sure of half of one worker in three, and its turns got 0.13 cores, while the door took the posts for usual and let them fill the rest. A share on all workers once a recovery has lasted some seconds should help, and was not tried.
- A post that waits for a room without an owner is still sent after its ticket has ended.
- O4, W855, S413 and R11 stay open.
