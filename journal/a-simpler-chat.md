# A simpler chat

**Problem.** [The first chat on topics](the-chat-on-topics.md) had been patched to 1,900 lines. Three of its classes each kept track of the cluster, a session had two timers of grace,
and an outside check through WebSockets still found four wrong answers. With 2 cores a node, `churn-and-moves.json` failed. Unless figures are given, an option was rejected by reasoning and not built.

## Which list of rooms to believe
A user hears of its rooms from one replica, which may be behind. Each *session* used to judge every list for itself, and believed one that it expected. That caused two of the wrong answers.

- After a heal, a post was accepted 7 s after its author had left. A session that was cut off expects the old list, and a user that starts on a replica from the same side gives it exactly that.
- In a rolling restart a session waited for the word of a replica that had just exited, and its grace ran out.

| Option | |
| --- | --- |
| Keep all sessions out for 3 s after a heal | Simple, but no room could then be live again within 3 s |
| Merge the rows of all nodes in reach | Exact, but a read would have to apply removals and fences, which is repair a second time. It also asks 120 nodes |
| Subscriptions that never go back | They would delay every subscriber of a busy key, and still say nothing about a user's *next* process |
| No subscription: the user is the only writer | Saves 570 bytes a user, but needs a new read after each heal, and a membership could not be imported |
| **The user doubts, and the homes agree** | Three reads, and only when there is a reason |

Now only the user judges, and a session believes every list. The user doubts a change that it has not written, a list that a session does not expect, and a list that it loads soon after a heal.
It then asks `Shared.readAgreed`, which is new. No waiting is needed if all three homes agree, because a change is answered as done only after a home has shown it. One slow home is left out after 200 ms.
So a sign-in after a heal takes a read longer, where it took 3 s.

**What remains.** If both sides of a cut can write, a user may leave a room in the 3 s before it loses its name. Its successor on the other side does not know that until the heal.

## Two cuts in a row
`PeerCheck` probed all peers when the session's own node had lost one. If only the links from room to user and from user to session were cut, that node had seen nothing, and the client was told after 5.4 s.
Suspecting a user's node after 1.8 s of silence, always, would mend that, but every pause of 2 s would interrupt clients. Instead a node *warns* its peers when one of its streams has been silent for 1.2 s,
and only a peer that falls silent after a warning is overdue early. That is 40 lines in the streams, and costs nothing in calm. `CutWarningsTest` tries every gap between the two cuts.

## Members after a restart of all
A list was called complete unless a link had been lost lately, and a node that has just started has lost none. Counting a start as a loss would give 10 s, however many users must be revived.
So each node says whether its own shards still have processes to revive, and a list is not complete before that is over.

## What moved into the library
| Was | Is |
| --- | --- |
| `StoredRooms`, `Recovery` | `Shared.readAgreed`, `State.isConverging` |
| `PeerCheck` | `Cluster.onOverdue` |
| `Reading`, `Membership`, half of `User.follow` | `Feeds`, `Reader.follow`, `Reader.isLive` |
| `Porter`, `Strays` | `Colocator` |
| `Dismissal` | `DynamicSupervisor.dismiss` |
| `Admission` | `LoadShedder` |

The package has 1,375 lines, or 830 without comments, imports and blank lines; it had 1,900 and 1,150. **We had aimed at 900 in all.** A class for "a reader whose forwarder is a kept process" would take about 80 more.
We left it, since it needs six callbacks and an object for each session, and would have one user.

## What the workload needed
We expected the chat's own work to be the cost, since a join asks the room for its head and makes a relay. It was not: the chat's handlers take 0.14 of a node's 1.4 cores.

| Share of a node's CPU, in calm, before | |
| --- | --- |
| The optimizing compiler | 35% |
| Shared state: its store and its thread | 26% |
| Workers, which run all handlers | 17% |
| The network | 10% |

**The compiler had a queue of a minute.** It compiled 4,150 methods in 66 s, and until it got to them they ran with profiling. Less inlining (`collector.options`) shortens that. Three nodes of 2 cores:

| | usual | less inlining |
| --- | --- | --- |
| Heavy churn: set-up; cores a node 20 s into the load | 40 s; 1.9 | 29 s; 1.2 |
| Heavy churn: p99 10 s into the load | 800 ms | 10 ms |
| 300,000 messages a node a second: cores once it has caught up | 0.82, after 49 s | 0.76, after 11 s |

Each figure is from one run on a busy machine. We did not measure capacity.

**A new node got its share of rooms in the middle of a recovery.** Thousands of rooms were handed to its cold code at once, those moves took over 2 s, and 43,844 suspensions came more than 5 s after the death.
A share now goes only as fast as its processes arrive, and rests for 15 s after a loss.

Two smaller things: a join's request for the head is answered by the attachment that it causes, which saves a round trip, and sign-ins and presence run as recovery.

One run of each then gave this, with 2 cores a node, and together with that day's changes to state, names and the scheduler:

| | Audit | Last signal | Recovery | Missed targets |
| --- | --- | --- | --- | --- |
| `churn-and-moves.json`, cut to 55 s | passes | 1.8 s | 18 s | Joins' p99 is 2.6 s from 10 s after the death, against 126 ms in calm. Leaves are as slow, so the wait is in shared state |
| `tight.json` | passes | 2.6 s | 14.6, 10.8 and 18.1 s | Recovery should take 12 s. Bystanders' p99 is 230 ms, and 7.2 s in the worst second |

## What failed
- **We first trusted the promised 3 s.** With seven nodes on four cores, repair after a heal took up to 10 s, and a `signed_in` at 5 s lacked a room that had been joined in the cut. Probably the only home that knew of it
  was slow, and was left out. For 15 s after a heal, users now doubt their first list and no home in reach is left out.
- **A crashed session stayed silent for 4.5 s.** Its supervisor hears of the death only after its last post has found a room, which was beyond a cut. The session now tells its client itself.
- **"Clients got more posts than were made" was the benchmark's own error.** Two overloaded runs said so. In both, a killed node had not saved all its clients' positions in time: 79,746 and 322,457 posts were `unaudited`.
  The next node then dropped such a client's open posts too, so a post that had been published and not yet answered was in no ledger. The posts now go along in any case (`ArrivalTest`), and the audit is unchanged.
- **A late leave made a client forget its position, although the next join had begun earlier.** Its next session then got posts again. Our first mend held the leave back only while a join was being written of a room that the replica
  still showed. It missed a join that came while the leave was in doubt, and one that ended while the confirming read was under way. `LateLeaveTest` has all three.
- **A planned move started its process as recovery.** Making the summons live was not enough, since that only hurried the claim of the name. The start is now live too, and with it all that the process loads and subscribes to.

## Not mended
- A join that was answered `unconfirmed` can still take effect after the client has been told `left`, if its write's outcome was unknown or its user has been restarted. The room then begins at that join, so a later session may repeat posts.
- **A rolling restart showed signals on a starved machine.** Two outside checks shared 7 cores, and in one, moves took over 1.5 s and clients got 316 needless signals. Nothing was lost. There was no control run.
  We suspected that drained users started as recovery. With that mended, and five nodes and their clients alone on 4 cores, there were still 282, so the cause is not known.
- Less inlining may cost CPU once a node is warm. The only comparison above is with a node that had not finished compiling.
