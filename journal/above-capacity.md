# Above capacity

**Problem.** After the loss of a zone, the 19 survivors of [thirty machines](thirty-machines-with-volumes.md) carried half of their load, and never came back. That had been put down to admission, and to the cores.

*Starved runs* had four nodes of eight workers on two cores each, at four fifths of their capacity, and one was held to one core for 15 s. They ran once each, on a shared virtual Xeon whose speed differed by a third between them. `thirty` ran once for each build, on different hosts. So only large differences mean anything.

## What the samples showed

**Wrong guess: admission refused too much.** In run 10 a node had 31,000 requests open, of which its owners' commits explained 4,000. The rest lay in the mailboxes of rooms that had not started.

| Loop | Cure | By itself |
| --- | --- | --- |
| Rooms waited over a minute for their keys, and their open requests closed all doors ([T2090](bugs/T2090-rooms-wait-minutes-for-their-keys.md)) | A wider line, in which a begun reading goes first | With the next row, and the holder's own thread: 18 of 19 survivors were back 28 s after the zone, and carried 65% in place of 32 to 58%. Until a node fell, under 600 reads waited, where 25,000 had |
| From 135 s on, each room read its keys again ([T2091](bugs/T2091-an-owner-reads-the-keys-that-it-has-just-forgotten.md)) | Forgotten keys go into the index | From second 105 to 135, with no fault, a node set back about 1,100 posts a second before, and under one after |
| A full owner was sent all that it refused ([T2092](bugs/T2092-a-full-owner-is-sent-all-that-it-refuses.md)) | Its gateways refuse in its place | In the simulator, about an eighth more were accepted, and four fifths fewer refused at the owner |
| Owners queued half a second of their whole rate for one slow seat ([T2094](bugs/T2094-one-slow-replica-fills-its-owners-windows.md)) | They thin out that seat's topics from 0.6 s on | In a model, the longest commit fell from 18.6 s to under 3.5 |
| A busy node's door closed at a wait of 0.37 s ([T2095](bugs/T2095-a-busy-nodes-door-closes-at-a-short-wait.md)) | Its places follow its rate in calm | With other changes, `dense-death` passed once, and its worst second fell from 6.7 to 1.9 s |
| A starved node's network loop fell behind, its streams ended, and all that rested on them was done again ([O2093](bugs/O2093-a-starved-network-loop-ends-its-streams.md)) | That loop goes first | See below |

**Run 13** had all but T2095 and T2092's last form, and other changes to the store and the recovery. No stream ended. After the zone the survivors carried 89 to 99% of the load, and the last was back after 49 s.

**Not chosen: reading no keys at an opening.** Three posts in four bring a position, and would need none. But a program that takes a fresh position for each try would then be published twice, and only after a failure.

**Not chosen: a window at the gateway that follows the receipts' delay.** It would see every queue on the way. But it takes a slow hook or one slow topic for a full node, and a window of so many seconds of the rate shrinks for ever if the way itself is longer. The owner knows which it is, so it says so.

## The loop goes first

| Starved runs | Cores in calm | Streams and names lost | Signals after 5 s | Carried | All live after |
| --- | --- | --- | --- | --- | --- |
| Neither | 1.61 | Yes | 569 | 77% | 11.2 s |
| [Ciphers and system calls on other threads](../experiments/stream-tuning/sockets-when-late.patch) while it is late | 1.56 | No | 18,527 | 81% | 9.1 s |
| **Five of eight workers give way** | 1.48 | No | 0 | 91% | 0.7 s |
| The same as it was built, by the stall watch's looks | 1.41 | No | 0 | 90% | 1.3 s |
| **A niceness of -5 for each loop that is late** | 1.20 | No | 0 | 97% | 0.1 s |

Only the last passed its audit. In the two where workers gave way, a room was called live 27 and 109 times while earlier posts were still to come. With the other threads that happened 7,801 times. See [T2300](bugs/T2300-live-is-told-at-a-late-relays-head.md). The niceness takes `CAP_SYS_NICE`, so the workers give way only if the loop stays behind. More threads lost because they take their shares from the workers and the log's threads alike.

**Not built: a core for the loop alone,** by moving all other threads off it. That needs no privilege, but does nothing under a quota, and a host may be taking that very core.

## The checks that refuse

None was deleted. `troupe_topics_limited_total` now counts each. After the zone in run 12, the median node's door refused 15,000 to 55,000 requests a second, and its owner's window 300 to 3,600. The room for keys refused up to 200, and each of the others under ten. Those bound a table or a queue, and the two decisions do not see it fill.

A request is still carried out after its ticket has ended. Its retry then finds the key, so little is wasted, and a slow entity must still be able to publish.

## The gate's rows

Each ran once, at `b0d5a41c`. `dense-death`, `surge`, `starved` and `bad-evening` passed their audits.

- **`faults-in-a-surge` failed on a quiet host,** with 7,017 signals after more than 5 s. It had passed at `90362503`. The audit had blamed the wrong fault ([R2125](bugs/R2125-a-second-fault-is-timed-from-the-first.md)).
- **`empty-return-past` failed on a busy host,** where names were lost in the warm-up.
- `flood`, at `17ad1417`, accepted 16% less than its best. The store stalled for 3 s in that run.

## The cost of a post

| Step | Expected, from run 10's profile. Neither was measured |
| --- | --- |
| A topic is probed only after 16 requests without a lull of a second. Before, each of 66,000 quiet rooms probed all its relays once | 0.04 cores in an owner's first minutes |
| A node of 18 streams that is short of cores sends every 9 ms, and not every 6 | 0.1 to 0.2 cores, for 6 ms more in a post's four hops |

**Nothing else was taken off a post's way.** A worker's largest steps are these, in cores of run 10's calm.

| | |
| --- | --- |
| Readers' turns, of which the benchmark's own are 0.08 | 0.21 |
| The relays' frames, nearly half of it reading ahead | 0.12 |
| Sleeping, waking and picking tasks | 0.12 |
| A request's way out, of which encoding is 0.02 | 0.10 |
| Delivering what is on disk, of which the receipt is 0.01 | 0.10 |
| Publishing, of which encoding is 0.02 | 0.08 |

So a post that is encoded once would save under 0.04 of the node's 4.1 cores, and a receipt that rides on the delivery under 0.03. The gate's `busy` needs 0.4 less.
