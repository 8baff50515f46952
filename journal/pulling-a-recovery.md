# Pulling a recovery

**The problem.** After the heal in `partition.json` a node had 164,000 look-ups waiting. It served next to none for 3 s, on purpose, and then 27,000 a second. Rooms were live after 10.6 s, and the audit failed.
Six classes paced look-ups, claims and restarts, each with its own constants, and a waiting `reach()` became a lobby, an alarm and a timer as soon as it was served.
Figures are single runs on a machine that others were using.

## What a profile said
The protocol's thread was busy for a quarter of each second. So look-ups were not dear; the line was slow. Logging each peer's queue showed why. While every core is compiling and repairing, a round trip
takes 200 to 600 ms, so a small window is a low rate. And two things made more questions of that: a look-up that was not answered in 50 ms asked four more replicas, and so did every look-up whose
first replica had been cut off and was stale.

## One kind of line
A `Backlog` begins its jobs as earlier ones are answered. Look-ups, claims, restarts and commands each have one, and look-ups and claims have a second for live work. A slot of recovery is used again only
after a marker has passed through the workers' queue of recovery, so a line moves as fast as the node finishes, and needs no estimate of load. `BlockedRetries` holds the searches that cannot succeed yet, by the shard
that is cut off or the node whose lease must first run out. A replica now says how long that lease has left.

The hard part is a job that waits for a silent node, which must not keep its slot.

| a job loses its slot | |
| --- | --- |
| after 250 ms | The old rule. A slow cluster is then sent a whole window every 250 ms, whatever it finishes |
| when a job begun 250 ms later has been answered, or nothing has been for 250 ms | On a simulated link with a round trip of 0.7 s, answers come in bursts. All 40,000 claims were out after 3 s |
| **the same, but while nothing is answered only a 64th of the window at each tick** | Chosen. Later jobs then show whether one node is silent or all are slow |

**Nothing times out in line.** At first a request's time began with its first attempt. The drills then failed on 8 cores, for the very first of 83,000 starts: a node has no leases yet when it makes its first
claim, so that start tried again at the end of the line, with its clock running. Time in line now never counts. Starts have a window of 16,384, since those of one shard share a write.
On 8 cores both drills now pass: they set up in 11 s, and the last process ran again 4.3 and 3.6 s after the last death.

**Fewer questions.** A look-up asks one replica, then a majority, and only then all: a majority always has one that is not stale. In a recovery it waits a second, not 50 ms, before it asks all.
A request to an heir that goes silent is made elsewhere after a second, and not when that stream ends.

**Live look-ups keep apart all the way.** A line of their own was not enough: each still passed five queues that it shared with recovery, and bystanders waited 200 to 400 ms. So the protocol's thread
has a second queue, and each pair of nodes a second conversation, for recovery's look-ups and requests to heirs. Claims stay in the first, since they must keep their order under a lease. A live look-up asks one more
replica after 5 to 10 ms.

## Repair must still go first
We hoped that classes of work would make the pause after a heal needless. They did not: replicas agreed only after 3.35 s. We then made two changes, and did not measure them apart. Recovery's line of
searches stands still while this node is fetching what it missed (`State.isRepairing`). And the bulk lane, on which each exchange of a repair waited behind a megabyte of replay, holds its senders back at 256 KB.

| `partition.json`, seconds after the heal | rooms live | replicas agree | audit |
| --- | --- | --- | --- |
| before | 10.6 | | fails |
| one kind of line, no pause; with the changes to topics, the chat and classes of work | 5.5 | **3.35** | fails |
| and repair first; with cheaper writes | 5.7 | 1.3 | passes |

The target of 3 s is missed. All cores are busy for those seconds.

## Deaths are still slower than their targets
One shortened run each, at full size with 4 cores a node, and with the other changes of the same day. All passed their audits.

| | recovery, s | target | before | bystanders' worst second, ms |
| --- | --- | --- | --- | --- |
| `node-death` | 6.2 | 5 | 8.1 | 400; 1,690 before live look-ups were kept apart |
| `quick-restart` | 6.1, with the last signal after 1.1 | 4 | | 770 |
| `two-deaths` | 8.6 and 7.1 | 5 | | 940 |

In the simulator, where work takes no time, 5,000 searches end within 3.8 s of a kill. So what is missing is CPU in the three seconds after the lease. We did not trace where bystanders still wait. One suspect is
a recovery's claims, which share the live conversation. Searches for topics have a line apart from those for processes, since at 2 cores a node they stood behind all sign-ins; that change was not measured there.

## What a lost entity costs
In `node-death.json`, from the death until it runs again, by reading and from the log of one survivor:

| | |
| --- | --- |
| notes | one to its heir; a claim to each replica, packed into petitions at 6 bytes and the name (it was 16 and the name); a signature to each if it has a topic |
| for each node that waits for it | one look-up: two or three notes if it runs already, and up to four if not. A survivor made 30,000 look-ups and 7,000 requests to heirs |
| durable writes | none. Its id is read once, later, when the cluster is calm |
| CPU | 0.7 s of the protocol's thread on each survivor, or about 40 µs in all for each entity, in cold code. In those seconds shared state took 1.9 s, the workers 2.0 and the compilers 2.6 |

So we did not flatten the directory's tables: the whole protocol is a tenth of a recovery's CPU. Allocation was not measured.

## A refused redial
A killed process's sockets close at once, yet its peers waited 3 s. Now a stream ends when its connection has closed and the next dial is refused at every address. Leases are untouched, since a firewall can refuse too.

An existing test has a node that can dial its peer but cannot be dialed, and a reset there must end nothing. We tried a probe that finds out whether an address ever accepts. It cost a connection for half of all pairs,
which two tests of the number of connections rightly refused. Instead the end that had dialed gives up at once (0.1 s), and the other first gives its peer time to dial again (0.8 s).

Searches now begin almost 3 s before they can succeed. Without `BlockedRetries` each would ask five replicas five times a second meanwhile.
