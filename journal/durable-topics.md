# Durable topics

**The problem.** An accepted post could be lost with its room's node. One death at full size gave 311,000 gaps, a link that was cut for 75 s cost a client 80 of 425 posts, and there was no history.
[The log](one-log-for-each-name.md) now stores records. This page is about the topic on top of it; [the manual](../docs/durable.md) says what users get.

## Decisions

None of the rejected options was built, so they have reasons and no numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does an unacknowledged message wait? | In a queue in front of the topic's log in memory, which it enters once it is on disk. Frames, heads, pages and pacing are then the same code for both sorts of topic, and no reader changed. An ordinary topic pays three null checks | In that log, behind a second head: every reader of the head would have had to pick the right one |
| How does a durable topic move? | As it fails over: the next owner opens the log. The move waits for the queue, as for any write | Copying memory from the predecessor too. It would spare lagging readers a read from disk, but be a second way to begin |
| When are the keys read back? | At each opening, after subscribers are served and before the entity starts | At the first keyed post. Idle rooms would read nothing, but `publish` would have to block, in thousands of rooms at once |
| When does a message leave its handler? | At once, unless the entity has a saved state. Then it is staged, and released in the same effect that begins the save | Always staging: a script that publishes and sleeps would send nothing. A second pause: each message would end a turn |
| Who serves history? | The owner, from memory or one seat. So ordinary topics have it too | Any node, straight from a seat. That spares a hop, but needs the acknowledged head from a majority |
| Where does an exporter run? | On each owner, mostly from memory, with its position in the topic's head. A slow patrol of all heads finds the topics without an owner | One process that polls all heads: it reads each message from disk, and its delay grows with the number of topics |

**Wrong guesses.** That durability could be each node's own choice ([T250](bugs/T250-a-durable-epoch-returns.md)), and that a move has to wait only for messages ([T251](bugs/T251-a-move-drops-the-receipt-of-a-retry.md)).
The first audit also took the gap to a later join for a loss; a separate model review found that.

## How it is checked

- The scenario `durable-topics` is `topics` with no gap excused. 400 fresh seeds from 510000 passed. It loses one disk at a time; two are left to the log's own scenarios. A seed takes about 10 s, so the suite runs only one for each core.
  Its first seeds found T251, and a false loss of logs ([D224](bugs/D224-a-crash-passes-for-a-rollback.md)).
- It caught all nine patches `verify/planted/durable-*`, each within four seeds. None was tried on real nodes.
- In `bin/verify faults` the chat is now durable, and its clients page back through history. Two mild runs of five nodes passed: seed 474105 with 30,606 posts, and 244273 with 26,425 posts and 8 lost disks. The chat without disks is no longer run there.
- With one link between two of five servers cut for 75 s, none of five clients missed any of 425 posts.

## Faults at full size

One run each of `bench --durable`, on a machine of 32 cores whose nodes share one disk. In the first three its host was busy, and took 4 to 15% of those cores away.

| Workload | Lost | Missed | Gaps | p50; p99 in ms | Audit |
| --- | --- | --- | --- | --- | --- |
| `node-death` | 0 | 0 | 0 | 17; 346 | passed; recovery took 6.3 s |
| `two-deaths` | 0 | 4 | 0 | 34; 9,175 | **failed**: the missed posts, and refusals that outlasted their excuse. Recovery took 14.7 s |
| `partition` | 0 | 194 | 1 | 31; 32,899 | **failed**: the missed posts, and 2,970 late refusals |
| `rolling-restart` | 0 | 0 | 0 | 7.8; 438 | passed |

The first two ran before the store's stalls were mended. All 194 posts were missed by clients whose user left the room before the client had caught up, and a client is sent nothing of a room that its user has left.
The gap was one to a later join. The audit did not yet tell causes apart when the 4 were missed; they are probably the same. To reach 0, a leave would have to store its position, and a session read up to that. The audit was left as strict as it was.

The small `node-death`, `partition` and `every-event` passed with nothing missed. With its seven nodes on four cores, the small `partition` missed nothing either, but failed its deadlines.

## What it costs

`steady --durable --rate 380000` offers 100,000 posts a second to 3 nodes of 4 cores. **The aim of a p99 of 25 ms is missed.**

| | Accepted a second | p50; p99 in ms | Cores a node |
| --- | --- | --- | --- |
| Three runs before the store's stalls were mended | up to 100,700 | 22 to 191; 256, 293 and 6,816 | about 3 |
| One run after that, on a busy host, beside the next | 65,500 | 259; 9,568 | 3.3 |
| Without `--durable`, at the same time. It failed posts in its warm-up | 100,700 | 3.8; 21 | 2.2 |

In the first runs, of 12 cores the workers took 3.5 to 4.2, the store 1.8, the log's thread 1.3, the network 1.2 and RocksDB's background 0.7. The workers' share has not been profiled.
Suspects are two more hops between threads for each post, and the count of open writes, which is a shared map. JetStream was not run, and neither were ordinary topics against the code before this.

**Review.** A separate model review read the owner's side, history, the exporter and the changed checks. It found T250 and that mistake of the audit. The audit has only gained checks, and the simulator's one new excuse, a log's unsound disk, is for durable kinds alone.
It ran 36 fresh seeds of `durable-topics`, and one small `--durable` workload with a cut, a kill and heavy churn on five real nodes. All passed. It did not read the later change for restores.
