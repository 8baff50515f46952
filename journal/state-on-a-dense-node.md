# Shared state on a node of a million processes

**Problem.** One death among four such nodes gives each survivor 89,000 users and 222,000 sessions. It took 54 s. Each user subscribes to its rooms and each session writes its presence, all through the one thread of shared state and its one store.
By arithmetic those alone needed 5 to 6 s. Besides, recovery ran on only half of the workers, the loss of a peer walked all its feeds in one step, and a node refused subscriptions beyond a million.

## Every worker
Recovery that has kept coming for half a second runs on every seat, but on the lower half only in place of sleeping. A share of their time was tried before, and had harmed bystanders.

Four nodes of 2 cores, of which one dies, in turn on a shared machine. Each cell has the seconds until all are live; then the bystanders' worst second in ms.

| users a node | half of the workers | all |
| --- | --- | --- |
| 26,667 | 7.6, 7.0, 7.7; 311, 309, 391 | 7.3, 7.3, 7.6; 270, 324, 383 |
| 50,000 | 12.0, 12.0; 1,008, 1,417 | 11.5, 12.7; 762, **8,913** |

So on 2 cores it gains nothing, since the node's other threads fill the second core. In the bad run the door shed posts, and their retries count. On 8 cores the workers used 4.1 to 4.7 cores in a recovery, of which the old rule allowed recovery 4 at most. It was not measured by itself there.

## Relieve the thread, or split it
The protocol's thread and the store's turn are already two stages. Splitting both by shard would need a store, a sync and a horizon for each part, and a new folder format. We made the work smaller first.
At full size the thread was then 31 to 50% busy in a recovery, with one second at 78%, and the store under 40%. **So we did not split it.** At 2.5 million processes a node that may be needed.

## Presence
- **A shard's entries share a delta** (`Bundler`). They wait by shard (`PresenceLine`), so the longer the line, the larger the bundles, and the homes find that shard's tables in their caches. Recovery first waits 100 ms for company.
  A bundle that is refused for a key's type is written again part by part.
- **The chat writes them behind its sign-ins.** One process takes 512 a turn, and each turn waits in the line of recovery. No rate had to be chosen. The price is that a crowd shows as online only after it has signed in.
- Presence has its own bound on writes in flight. Before, a crowd of 250,000 had joins refused.

The simulator's scenarios write presence as live work. With three writes in four made to wait for company, 250 fresh seeds each of `state` and `zones` passed.

| option | why not |
| --- | --- |
| Bundle what is in the window of 2,048, in the order of arrival | That is four entries for each of 512 shards |
| Bound the bundles in flight, so that they grow under load without a timer | Shards whose homes are away would hold all places for seconds |
| One entry for each user and node, with the number of its sessions | 2.5 times fewer rows, and by the profile 6% of a recovery and 26 bytes a process. But the entry would go with the forwarder, which may crash or rest while its sessions live. Not built |

## Subscriptions
A node has **one feed for each shard**, from one home. Each subscribed place has a slot in it, by which both ends find it. A feed moves and ends as a whole, so a lost peer costs a step over 512 shards; places are loaded again as the window allows, and cleared away 512 a step.
One job of the store serves a whole message of requests. Each request has a ticket, and each update names the newest that it answers. That also gives `catchUp`, which spares a sign-in its second read.

| option | why not |
| --- | --- |
| The home keeps only hashes of keys, and sends all changes under them | The subscriber of one entry would get every change of a large, busy map |
| Every node gets all changes under a prefix | No state at the homes, but traffic grows with the square of the nodes |

The bound on subscriptions now follows the heap. Tables that had a million entries are split, since one took about 0.2 s to grow, and a dense node crossed that size just in a recovery.

## Measured
`bin/micro presence_us`: CPU of all three nodes for each, in a crowd, with the spawn of its process and the collector. Old and new in turn, on 3 shared cores.

| µs | before | after |
| --- | --- | --- |
| a presence entry | 37.4, 35.8 | 23.7, 20.7 |
| a subscription with three rows, from another node | 26.3, 24.2 | 25.3, 22.8 |

**Wrong guess: slots would make a subscription much cheaper.** They did not. Its cost is spread over cache misses in the store, the rows' encoding and their decoding. The gain is in what a fault no longer walks, and in the read that is not made.
A presence entry takes about 5 µs of the protocol's thread, mostly cache misses. The floor of 2 µs for a whole process is far away.

## At full size
Single runs on a quiet 32-core machine, with a profiler and a shortened calm after the fault. They include the forwarders, and the later ones the day's changes to names, delivery and sockets too. So they do not show what this page's changes gain by themselves. None lost a delivery.

| `dense-death` | all live, s | missed; failed | audit |
| --- | --- | --- | --- |
| `54a85b3e` | 53.7 | 1.7 million; 1.3 million | fails nine rules |
| forwarders; feeds and presence by shard | 10.8 | 303; 29,826 | **fails**: 8,464 retried posts, one failed post and 5 late gaps |
| all of it | **9.4** | 117; 31,885 | **fails**: 2,209 retried posts |

A survivor uses 7 to 7.7 of its 8 cores from 3 to 9 s, and no single thread is full. Meanwhile only about half of the calm deliveries are made, and the backlog of retries drains until 15 s.
By reading, the door sheds in that time, so that new posts are still refused after the 10 s that the audit allows. Its window aims at a wait of 15 ms, which refusing posts cannot reach while recovery takes whatever they leave. That is the next thing to mend.

## The heal
| `partition`, seconds after the heal | all live | replicas agree | audit |
| --- | --- | --- | --- |
| `54a85b3e` | 10.8 | 1.9 | fails |
| forwarders; look-ups do not wait for repair | 15.9 | **4.2** | fails three rules |
| all of it; look-ups do not wait for repair | 7.3 | **4.2** | fails only P4's 3 s |

**So look-ups went on waiting for repair**, until that had a lane of its own. The patch below fits `1a2eac52`. The runs had no control, so they do not show that the stall saves those 3 s. The workload now takes 3.2 of 4 cores in calm, where it took 2.3.

By reading and a small profile, each noted change made about eight agreed reads in a cut, which could not succeed, and after the heal those polled the homes that were being repaired. A user now makes none while its note lacks only a home that is away. That was not measured by itself.

Repair took only 0.4 s of the store's CPU in the 5 s after the heal. So it is bound by its rounds, each of which waits on the bulk lane behind the replay of a million readers. In the simulator, seven nodes had 315,000 rows written in a cut, and each delayed its packets by 40 ms:

| | replicas agree, s | MB sent |
| --- | --- | --- |
| as it is | 3.1 | 22.9 |
| each pull may fill a turn | 2.9 | 28.9 |
| [and first the hints of shards that had no home on that side](../experiments/heals/larger-pulls-and-hints-first.patch) | 3.1 | 28.8 |
| each pull may fill a turn, and name 128 shards | 3.9 | 30.3 |
| as it is, on the live lane | 2.9 | 23.0 |

We took none. That model has no replay, so it cannot judge the lane; but 2 MB on the live lane of a slow link would end its stream at each heal. A lane of repair's own, ahead of replay, is the likely cure.

## Review
A separate model review read the feeds, the bundles of presence, the fixes of L4 and L12 and the change to the scheduler, and found nothing. It ran 200 fresh seeds each of `state`, `membership`, `blank-seeds` and `stack`,
and 60 seeds in which subscriptions came, went and caught up between cuts: all 13,928 calls of `catchUp` on open subscriptions completed, and none lacked an acknowledged write. It tried nothing on real nodes.
The first test of `LateRepairTest` has a slower disk and the same assertions. `DeferredTasksTest` lost its claim that recovery keeps to half of the seats along with that rule, and checks the new one.
