# Edge cases: membership, the network and operations

The manual gives the rules. These are the thresholds and rare cases behind them, as they stood at `9cbbb447`.

## What happens when

| | |
| --- | --- |
| A node starts | It dials its seeds and is admitted in about a second. Seats then move to it, which takes about 10 s plus the time to copy its share |
| A node restarts, with any disk | It keeps its seats, so nothing moves. At a new address it first waits until the old one has been silent for 5 s. On another machine it is a replacement |
| A node falls silent | If it votes, another takes its vote after 5 s. After `repair-after-s` (60) its seats move and it is removed |
| A removed node is still running | It finds out as soon as it reaches any member. Its processes stop, it hands over what it stores, and it fails with a message that says so. Start it again, and it joins |
| Some links are cut | A node counts as silent only if the leader hears nothing of it, not even through others. A leader that cannot hear most members removes nobody |
| `node.leave()` | Once the leader has agreed, it drains and its seats move; then it is removed. Refused, with nothing done, if it cannot vouch for its disk while others are away or listed, which the refusal names, or if fewer than 3 nodes in reach would stay; if one of those is then declared down, it stays until another joins. It fails if the node is removed meanwhile and cannot hand over; keep its data folder then |
| A second node has the same name | It is turned away while the first answers, and logs why. If the first falls silent for 5 s it takes over, and that counts as the loss of a disk. As soon as the first reaches a member again it hands over and stops |
| Most voters stop, or all nodes do | The cluster goes on by itself once **every voter, and most members**, are running again |

## Restarts and replacements

Suppose that a name's group is A, B, C, D and E, and a cut separates A, B and C from the rest. An orchestrator takes C for dead and starts
it again on another machine. If the new C counted at once, each side would have three of the five seats, and each would grant the name.

So a new start of a node counts towards majorities only when the last start cannot count any more. It has **evidence** of that if:

- it runs on the same machine, which has not rebooted, and has the same port or the same data folder;
- it runs on the same machine after a reboot, and has the same data folder; or
- its data folder says that the last start has stopped, as it does after `close()` or SIGTERM. Such a folder may move to any machine.

The name, the address and a copy of the disk are no evidence. A start without evidence is admitted as **unconfirmed**. It runs processes and
stores state, but grants no names until the old start is *fenced off*: until, in each of its groups, a majority made of other seats has stopped counting
the old start. That takes about 4 s, and needs no operator while no group has more than two of its five seats (or one of three) away or unconfirmed.
In the example, the new C is confirmed after the heal. Likewise, the cluster restarts only if most voters are the same starts as before, or have evidence.

Beyond those limits no node can tell dead machines from a running half of the cluster, so it waits. Make sure that the old machines are off, and
run `bin/troupe confirm` with the names that the log gives.

## After a power cut

If all nodes have stopped, the cluster waits for every voter, and each shard for every seat. Only `bin/troupe down` excuses one, which then counts as one of the two disks that may be lost.

## Removed nodes

Say a zone is cut off for longer than `repair-after-s`. The others remove its nodes, but those cannot know that, and any three of them go on acknowledging
writes. So a removed node *hands over* before it exits: it waits until the three homes of each shard have copied all that it stores. That usually takes a second or two.
If it cannot reach them it gives up after 10 minutes, and logs that. Its disk is then unharmed, and **if you start it on that disk, it joins and hands over as a member**.

`bin/troupe status` warns of each node that was removed, or whose name went to a start on another disk, and that has not handed over. While three or more are listed, some acknowledged writes may be on their
disks alone. A node comes off the list when it has handed over, when it joins again with its very folder or with a copy that was made after an orderly stop, when the horizon passes it, or when you give it up with `bin/troupe down`. `confirm` does not take it off, since a snapshot lacks the later writes.
After a crash, a volume that is attached to another machine, or under another device number, does not count as the very folder.
If another node has its name by then, give its id, such as `n3#1f2e`.

**A node that was replaced hands over too.** The members keep one stream for each name, and its name is its successor's now. So it stops, opens its store again, and
hands over under an alias, which is its id, from a port of its own. That makes it safe to replace a whole zone that is cut off, as long as its old machines are not destroyed while they
are the only ones with a write. An old node that is *restarted* while its successor runs is turned away for 5 s, and then hands over in the same way and exits.

## The horizon

Once the homes have everything from all disks but two, they have every acknowledged write. So whenever a node has started, gone or lost its store, all members hand over what they hold and stamp their stores.
The leader then raises the *horizon* to that view, which usually takes 2 to 3 s. The listed nodes come off the list.

A store with an older stamp is **stale**, and is never merged. Its node renames it `state.stale-TIME`, logs that, and fetches its share again; `status` warns until that node restarts. So it goes for a node that
was removed, and for a folder that is put back from before another node's restart. Such a store can have only writes that the homes have too, or that ended `Unknown`. Nothing deletes it but you.

The horizon waits for every member to be there with a working disk, and for the homes to reach each other. While any node is listed, it also waits until fewer than three are listed, given up or in doubt together.
That can take `bin/troupe down`. If three or more were given up, their disks may have the only copies of a write, and can still be started; it then waits for `bin/troupe accept-loss` too. Meanwhile the fences of kept processes stay, and nothing else waits.

If all homes of a shard have old, empty or damaged stores at once, the shard answers no read until the view records that **loss**. Its homes then take back what their stale stores had of it.

## When it waits for you

A node that is not admitted, or has no leader, logs every 10 s what it is waiting for. These waits never end by themselves:

- most voters have stopped or restarted, and one will not come back;
- a voter with a failing disk still has its vote, and most voters have restarted, or two of five (one of three) have come back without their own disks: mend that disk, or stop its node and treat it as missing;
- a shard's group has lost its majority, or all three of its homes, for good;
- most voters, or most seats of a group, were replaced without evidence;
- all of a shard's homes have restarted, and one of its seats is lost before they have compared their copies.

Meanwhile no node is given a share, and the other groups of that shard's homes stop moving too, so a further loss may not be repaired.
Either start nodes under the missing names, with empty disks if need be, and `confirm` them if they ask for it; or call `node.declareDown(name)` for each,
all on the same node. **Confirm or declare only if the old node cannot be running.** If it is alive behind a cut, there may be two
clusters, and two holders of a name. If it held the last copy of something, that is lost.

## What it assumes

- Fewer than half of the voters lose or roll back their disks at the same time: 2 of 5, or 1 of 3. One that a restart goes on without counts among them. Past that, the cluster
  goes on from the newest view that any node in reach has, and may forget the last few changes.
- Two machines are told apart by the firmware's id, or else by the address of a network card or the serial number of a disk; the setting `machine`
  overrides these. A clone that has the same id *and* a block-by-block copy of the disk looks like a reboot of the original.
- A restore from a backup begins with stopping all nodes. Copies of *every* voter's folder, taken while the whole cluster was stopped, are evidence that it has
  stopped. Started out of reach of the original, they make a second cluster.
- There are three or more seeds, listed under the addresses that they announce. A founding needs all of them, and a restart
  of the cluster as many nodes as most of them. That keeps a few nodes with empty or very old disks from starting a second cluster behind a cut.

The reasoning and the measurements are in the journal: views, replacements, the horizon and
seats.

## When a stream ends
A reset, a stall or a cut of 1.5 s ends nothing. The log says why one ended:

| Cause | Meaning |
| --- | --- |
| `SILENT` | No answer for 3 s, or none to any ping sent in the last 4.5 s. The peer died, paused or is cut off, in either direction |
| `REFUSED` | The connection closed, and the peer's address refuses a new one: its process has ended. That takes 0.1 s, or 0.8 s where the peer had dialed, which gets time to do so again. A firewall can refuse too, so the peer's names still wait out their leases |
| `STUCK` | The peer answers, but data did not move for 3 s, or a message waited 4 s behind others, or 4.5 s together with what would answer it |
| `OVERFLOW` | 128 MiB waited for this peer; or a quarter of the heap (112 MiB at least) for all, and this was the fullest. Messages that are half received have a budget of that size too |
| `UNDECODABLE` | The peer sent a damaged or oversized frame |
| `REPLACED` | The peer restarted |
| `BY_PEER`, `REQUESTED`, `STOPPING` | The other end, a part of this node, or its shutdown ended it, and gave a reason |

A message of 64 MiB delays the same peer's other messages while it travels, but no ping or lease. Since a signal may be among
them and is due within 5 s, **a link that cannot carry your largest message in 4 s will lose its stream**: 64 MiB needs
140 Mbit/s. Senders are held back once a second's traffic waits for a peer: 1 MiB at least, 4 MiB at most.

## Latency and CPU
A quiet stream sends each message at once; a round trip on loopback takes about 0.1 ms. A stream that sends more than
4,000 packets a second, or 1,000 among more than 16 peers, gathers messages for up to 1 ms, unless that slows its senders down. An idle one sends four pings a
second. Lease renewals and other routine messages wait up to 100 ms for a packet that leaves anyway.

## Who serves the sockets
The streams of a node run on one event loop, which the documents call *the network's thread*. The workers take turns at being that thread:
an idle worker waits for the sockets, and a busy one serves them between turns, about every 0.2 ms. So one thread reads a message, runs its receiver and writes the answer.
No handler runs while its worker holds the loop. If no worker has looked for a few milliseconds, the loop's own thread serves it, so pings and leases do not depend on any handler.

That takes Linux, `/proc` and native access. Without them, and beside a crowd of busy handlers, the loop stays on its own thread, which costs two more wake-ups a message.

`node.newEventLoops(name, count)` gives Netty event loops that are served in the same way, for your own NIO sockets. The chat's gateway uses them.
Their handlers must not block, and must keep nothing in a thread-local. A send from them is never held back.

## Who is let in
Whoever shows a certificate signed by `tls.authority` is trusted as a node, under any name; host names are not checked and
there is no revocation. To change the authority, put both certificates in that file on every node, then replace the nodes'
certificates, then drop the old one; each step takes a rolling restart. Certificates from `bin/troupe init` last ten years.
Your own must be valid for both clients and servers. A node checks its files at start.

Strangers, nodes of another cluster (even one of the same name, once both have a data folder that belongs to theirs) or of another protocol version, garbage and connections that stay mute for 10 s are turned away.
A stranger cannot use up a node. Strangers together get 128 sockets (see open files), of which the oldest makes room for the newest,
64 KiB each, and a fifth of one core for their handshakes. Nodes do not wait behind them: a node's TLS hello has a server name that is derived from the
authority's certificate, and such hellos go first. That name is only a hint. Whoever overhears it can compete with nodes for handshakes, but gets no further.
Each reason is logged at most once a minute. Of two running nodes with one name, the cluster's member keeps it; if neither is a
member yet, the first to connect does.

## Resting

| A node has | If |
| --- | --- |
| a slow disk | a sync of one byte, which it tries each second, has taken 250 ms or hung for 5 s. That does not count while the node is catching up, or is so busy that its timers are late |
| a bad link | in 4 of the last 8 seconds, its links to most members lost 3% of their packets or queued them for 250 ms, in either direction. Linux's TCP tells that, however busy the nodes are. Elsewhere no link is judged |

`status` then names it, and so do `troupe_sick` and the text of `/ready`. It rests once a majority of the members agree:

1. `/ready` says 503, `troupe_resting` is 1 and `node.isResting()` is true.
2. It drains: its entities move, and it takes no new ones. Each task that was given to `onDrain` **with an undo** runs. The chat sends its clients to other nodes within 5 s.
3. After 20 s without a symptom, it undoes those tasks and is ready again. Each relapse within ten minutes doubles that time, up to ten minutes. As after a restart, it gets new entities and clients, and those that have left stay away.

**One node rests at a time**, or fewer than a tenth of a cluster of 40 or more. Just after members have restarted it can be more, for up to two minutes. A member that has the same ailment does not agree,
since moves would not help then: a disk must be four times slower than those of a majority. With `rest-when-sick=false` a node is only named.
So is one that has a kind of entity which no other node in reach hosts. Its rest ends if the last other host goes.

Entities move no faster than the bad link carries them. At 30% loss, or on a link far narrower than its load, some are still there and slow after half a minute.

A disk that fails or is full holds nobody up, and is reported as `disk_healthy`.

## The JVM

Start the JVM with `--enable-native-access=ALL-UNNAMED`, and with `-XX:+UseCompactObjectHeaders` for smaller processes.
Troupe logs through SLF4J. Handlers and hooks have the context class loader of the thread that started the node.

| A node does not start without | |
| --- | --- |
| The modules `jdk.jfr` and `jdk.management` | Every full runtime has them |
| Netty 4.2, if it opens a port | Under Spring Boot 3, set `netty.version` |
| A folder from which RocksDB's native code may run | That is `ROCKSDB_SHAREDLIB_DIR`, or else `java.io.tmpdir`. It must be writable, and not `noexec` |
| A data path that RocksDB can spell | No character beyond U+FFFF, and only ASCII unless the locale is UTF-8 |

The JVM remembers DNS answers for 30 s, and their absence for 10 s, so a node at a new address may be found that much later. Where addresses change, set the security properties
`networkaddress.cache.ttl` and `networkaddress.cache.negative.ttl` to 1, in a file that `-Djava.security.properties` names.

## Stalls
Four times a second a node looks at its threads for the network, membership, names, state and timers. One that has got nothing done for half a second
is counted, and logged with its state, its CPU time and its stack, at most every 10 s. Every stall of 750 ms is seen. From 2.5 s on, one costs names.

| `cause` | The log says | Do |
| --- | --- | --- |
| `paused` | `This JVM has stalled`, and how much of that was the collector's | If most: more heap. If not: look for swap, a quota, a heap dump or a busy host |
| `starved` | `ready to run but without a core` | Look for other programs, a quota or a busy host |
| `blocked` | `waiting for a lock or a device` | If the stack is in the log's appender, make that asynchronous. Otherwise report it |
| `busy` | `in one long step` | Report it. A virtual core that its host has frozen can look like this too |

A node fails if one of those threads has died or has stood still for 15 s, if no process has had a turn for as long although some were waiting, or
if the runtime itself runs out of memory. It logs why, leaves the network at once so that the others take over its names, and by default exits with status 70.
It waits 5 s at most for its parts to close. None of this waits for the log, which may be what has blocked.
Whatever stops a node, a disk that hangs keeps it on the network for about a second after its protocols have stopped. It gives them 15 s, and then 20 s to each part that has files to close.
A node that is merely overloaded does not fail, and time in which the whole JVM was paused does not count.

## Sizing and JVM flags
- **Five nodes in three zones** bear any two failures. Three or four bear one; but three take no writes while one is away.
- Each of three zones holds a whole copy, so a node that is alone in its zone stores twice as much as one of a pair. Six nodes are even.
- Leave room for a lost zone: its processes start on the others, at the moment when these are busiest.
- A process takes about 125 bytes, and far more with a name, subscriptions and monitors. Measure your own live heap, and
  give the JVM three times that. Give the heap at most 60% of the memory: shared state takes up to an eighth as much again plus 200 MB, saved state and durable topics up to 350 MB (and a sixteenth of the heap itself), and sockets the rest.
- Every write waits for three disks to sync, so use local SSDs. Each key is stored three times.
- **A pause of 2.5 s costs a node its names, and one of 3 s its streams.** Allow no swap and no CPU quota that throttles.
  Take heap dumps and class histograms only of a node that you can spare.

A fault takes branches that calm never took, and the JVM then compiles its hottest code again. `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` prevents that.
With native access, on Linux, a node also gives the optimising compiler's threads a niceness of 1, for the rest of the JVM's life, unless it has only one core.

Add `-XX:+AlwaysPreTouch -XX:+UseTransparentHugePages` on Linux; `tidewire serve` sets the second by itself, unless you choose its collector. G1 costs the least CPU and heap and recovers best from faults.
Its pauses of 20-40 ms halve with `-XX:GCCardSizeInBytes=128 -XX:G1RSetUpdatingPauseTimePercent=0 -XX:MaxTenuringThreshold=0`. They grow with the
processes started since the last one; `-XX:MaxGCPauseMillis=20` bounds that, but slows a recovery by half a second. `-XX:+UseZGC` removes them if the heap is eight times the live data and a core is
spare. On a large heap it can begin too late and stall the node: set `-XX:SoftMaxHeapSize` to half of `-Xmx`. See the
journal.

Have it restarted when it exits with an error (`Restart=on-failure`), and allow it 2 minutes to stop.

## Open files
Every socket is a file, and a node that has none left can neither redial its peers nor write to its disk. So a node counts on a reserve of 1,024 files
(half of `ulimit -n` if that is below 2,048, and a thirty-second of it above 32,768). If your application accepts connections, hold no more than
`OpenFiles.ofThisJvm().forApplication()` of them, as Tidewire's gateway does. An eighth of the reserve, and 512 at most, is for strangers on the cluster's port,
and twice that for clients of the admin endpoint that have no token. On both ports the oldest stranger makes room for the newest. Tidewire's server API takes up to 128 more.
`bin/verify flood` floods both ports and Tidewire's for five minutes, also with strangers who send and never read. It checks that memory stays low and levels off, no stream ends, probes are answered and a node can join.

## Certificates and tokens
A node sets its data folder to mode 700, and `init` writes keys and tokens with mode 600. A node warns if every user may read its key or its admin token.

A node looks at its three PEM files every second, and uses them for new connections once they fit together. So a renewal under the same authority, as by cert-manager, needs no restart.
Open connections stay, so only a restart shuts out a leaked key.

Those from `init` last ten years, as does their authority, and `status` warns in the last 30 days. To renew them, or
after a key has leaked, run `init` into a new folder. Take only the `.pem` and `.key` files from it, in three rolling restarts:
append the new `ca.pem` to the old, also in the cluster's folder and the nodes' folders in it; replace each node's certificate and key; drop the old `ca.pem`. Then put the new `ca.pem`
and `ca.key` in the cluster's folder, for `add`, and each node's new `.pem` and `.key` files in its folder there, or a replacement that is copied from it will be turned away.
A node that is added meanwhile trusts both authorities, but has a certificate of the old one. Give it a new one too before the third restart, with `add` in the new folder. A token is changed by replacing its file and restarting.

## Backup and restore
Three copies guard against failures, not against mistakes. Back up the folder of `init`, and **every** node's data folder:
with a snapshot of the file system, or while the node is stopped. Take them close together, and while no node joins, leaves or is removed, so that
`status` shows the same nodes with the same number of shards before and after.
Begin when `status` says `All is well`, and not that `Data is on its way home`: a write that moves from other nodes to its homes between their snapshots is in none of them.
Every write that was acknowledged a second or more before that `status` is then in the backup, and so is every save from before the first snapshot.

To restore:
1. Stop **all** nodes, and put back all data folders of the backup, each in place of the old one and not copied over it.
2. Give the cluster **a name that it has never had**: change `cluster` in the settings of every node, and in `cluster.properties` and the nodes' folders from `init`. Certificates and tokens stay.
3. Run `bin/troupe restore -c FILE` for each folder that you have put back, and for no other. `NodeBuilder.markRestored` does the same from Java.
4. Only then start the nodes.

Steps 2 and 3 tell the nodes that what was written since is to be undone. Any other folder, such as that of a node that has joined since, then stays out and is left as it is: with the old name its node is turned away, and with the new one it does not start. Give that node an empty folder.
Without those steps the nodes take the old folders for replacements of lost disks, and rightly take in the later writes and removals of any newer one.

Names and presence are not restored; kept-alive processes start again. Fencing tokens go on rising, provided that the clocks are right.
On new machines, or after a reboot, nodes with copied folders cannot tell that the old ones have stopped, and ask for `bin/troupe confirm`.
If the copies are snapshots of running nodes, or were taken one stopped node after another, `status` then lists the old starts as not handed over, and no agreed read is `byAllHomes` and drains may be refused until you give them up with `down`, and then run `accept-loss`.
It may also warn that `ACKNOWLEDGED WRITES MAY BE LOST`, since the folders are older than their nodes' last writes. The backup still holds what is promised above. End that warning with `accept-loss`. Folders from before the newest one's horizon are set aside, and give back the shards of which no other has a copy.

Putting back a folder is the loss of a disk. So while the others keep theirs, **put back at most two at a time**, and only when `status` exits with 0 and does not say that `Data is on its way home`.
That undoes nothing: they catch up with the rest. A home that was out of reach counts as no copy while it has much left to fetch, but `status` can take a second after the heal to learn that. Three at once may be all the homes of a key, which then loses the writes since the backup, while other keys keep theirs.
`status` warns if all homes of a shard have had old, empty or damaged folders at the same time. That is recorded in the view, and stays through any restarts until you run `bin/troupe accept-loss`.
It cannot always be noticed: if three nodes acknowledge a write beyond a cut and are rolled back to the moment of that cut, all is as if they had crashed then. `status` lists their earlier starts until you give those up with `bin/troupe down`, and while three are listed, or the listed ones and the nodes that have crashed are three together, no agreed read is `byAllHomes`, and a node that has crashed cannot leave. Its refusal names the starts to give up.
A file system that was rolled back in place is noticed only if a running node has heard from its node at least 5 s after the snapshot.
A folder in which only `state` was put back, emptied or lost counts as another disk. So does a volume that is attached under another device number after a crash, since a snapshot of it looks the same. If it is the very volume, give the listed start up with `down`.

## What the log says
Like reports are counted, and the count is logged as `N more times`.

| Text | Means | Do |
| --- | --- | --- |
| `crashed`, `stopped:`, `could not be started`, `could not launch` | A process failed | Mend the code; its supervisor restarts it |
| `gave up`, `Gave up`, `Root supervisor ... is down` | A restart limit was passed. For a root, the node exits with 70 | Find the first crash |
| `stopped before it had finished its work` | A kept-alive process that was moved or stopped ran out of time, and work was lost | Shorten its callbacks, or raise its stop timeout |
| `has stalled` | One of Troupe's threads, or the JVM, stood still | See above |
| `is falling behind` | A mailbox is half full | `top`; slow the senders, or split the work |
| `ends with MAILBOX_OVERFLOW` | It was killed, and its messages are lost | The same, or raise the limit |
| `did not stop within` | It was killed at shutdown | Shorten its handlers, or allow it longer |
| `The stream from ... has ended` | Links and monitors to that node have fired | See the causes |
| `Cannot dial`, `No TLS session`, `Turned away`, `was turned away` | A wrong address, certificate, cluster or name; or a stranger | Follow the reason given |
| `cannot be read, so it ... dropped`, `A message for ... was dropped` | A type is not registered, or changed against the rules | Register it, or roll back |
| `Ignoring a protocol` | Another node runs a newer Troupe | Finish the upgrade |
| `is waiting for` | It is not admitted, has no leader, or is an unconfirmed replacement | Start those named; `down` them if they are gone; `confirm` it if the old machine is off |
| `Nothing identifies this machine` | A reboot will look like a replacement | Set `machine` |
| `from different clusters` | A data folder is from elsewhere | Stop the stray node |
| `Cannot read the saved view`, `Cannot save the view`, `another node will vote`, `stores no shared state` | The disk is full, failing or hung | Mend it; the node then catches up |
| `The damaged store was set aside` | It fetches its data anew | Check the disk; delete the old store once `status` is well |
| `older than the cluster's horizon` | The store was stale, and the node fetches its data anew | Delete `state.stale-TIME`, unless `status` reports a loss |
| `shards cannot be read here` | Their only current copy may be on nodes that are away | Bring them back. `down` gives that data up |
| `No holder of ... could be reached` | Messages waited 10 s for a name, and were dropped | `whereis`; `status` |
| `A subscription ... has ended` | The key has another type; the listener threw or fell behind; or the node is stopping | Mend the code, unless it is the last |
| `could not remove its founding mark` | It could found a second cluster | Delete `founders` in the data folder |
| `Draining took more than`, `did not close cleanly` | The rest of its processes return as after a crash | Look for overload on the others |
| `Node ... failed` | It exits with 70, for the reason given | Start it again |
| `listens beyond loopback`, `An operator has` | For the record | |
| `please report this`, `has failed` | A bug in Troupe | Report it, with the stack trace |
