# C11. A crowd that offers or links to a process on another node blocks the network's thread

**Found by** the search for bugs at `fd9fed19`, in the cluster and its codec.

**How it showed.** 30,000 processes offered to one slow process on another node, or kept linking to it. The network's thread was `BLOCKED` for seconds, and the node lost its streams to all nodes.

**Cause.** That thread shared monitors with the crowd. A monitor wakes its waiters one by one, and each virtual thread among them must first be scheduled.

**Fix.** `GatedLock`: processes queue at a gate, and only the first goes on to a lock without a queue, which the network's thread takes directly. Each lock of that thread was then gone through:

| lock | who else takes it | now |
| --- | --- | --- |
| the peer's | each link, unlink and first monitor | gated. The end of a monitor or call no longer takes it |
| `Credits` | each poll of each offer | gated. An offer to a receiver that is known to be full takes no lock |
| `SenderThrottle` | each send to a congested stream | no lock is shared |
| an entry of `WatchedTable` | each call and monitor of one remote process | a `BriefLock`, with nothing inside it that can wait |
| `NodeEvents` | each subscriber | gated |
| `Outbox`, shedding | each send | a `BriefLock`, as before |
| `HeldFrames`, `PendingSignals`, `LastWords`, `UnreadableMessages`, the statistics | the workers that decode or signal, and timers | monitors, as before: no crowd comes there, and their holders skip the gates |
| a local process's own | each local call, monitor and link of that process | a monitor, with a gate once it is contended (`LocalPid.inTurn`) |

The network's thread also woke every sender that waited for credit or for a stream. It now wakes 64, and leaves the rest to a worker (`Crowd`).

**Test.** `CrowdOfOffersTest`, on three real nodes. `CrowdAtOneProcessTest` for a process's own lock.

**What failed on the way.** An earlier trial put a plain `BriefLock` into `Credits`, and was worse. A process's own lock was at first left as it was. Then 30,000 processes that each monitored one local process a hundred times a second, while another node kept linking to it, blocked the network's thread there for over half a second.

**What is left.** The other protocols' threads were not gone through. For that of the names, see the review.

**Cost.** A second lock for each link, unlink, first monitor and offer across nodes, and one small object for each watched remote process. Two volatile writes at each end of a local call, monitor or link. Not measured.

**Review.** The thread of the names had the same fault at a lobby's monitor. On three real nodes that shared four cores, 30,000 processes sent or offered to one vacant name for 12 s. That thread was `BLOCKED` in `SendBuffer.end` in 72 and 103
samples taken 50 ms apart, and in up to 11 in a row. No name was lost, also not with 60,000 senders, but a stall of 2.5 s would have cost them all. Senders now pass a gate first (`Gated`), and the same runs gave 9 and 17 samples, and at most 2 in a row.
`CrowdAtALobbyTest` fails without the gate. It costs a second monitor for each use of a name that is not cached. By reading, no cycle was found among `GatedLock`, `BriefLock` and the gates of `LocalPid` on a node that is open.
