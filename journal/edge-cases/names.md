# Edge cases: names and entities

The manual gives the rules. These are the thresholds and rare cases behind them, as they stood at `9cbbb447`.

## Keeping alive
| when | the process |
| --- | --- |
| it crashes | is restarted in place. Past its limit (3 in 5 s; 10,000 in 10 s for the whole kind on a node) it is given up for a while |
| a node that it is linked to is lost | is restarted in place. However many die of that, they count as one restart of their kind, and come back a batch at a time |
| a process that it is linked to ends in an orderly way, and takes it along | is restarted in the same way, wherever that process ran |
| its node is lost | runs on a survivor a little over 3 s later, unasked. That spends no limit |
| its node drains, or a node joins | finishes its work, stops with `Kept.MOVED`, and starts elsewhere. Nothing sent by name is lost |
| you call `moveTo("n2")` | does the same, towards that node. Only a fault can send it to another. Nothing else brings it back after a fault: only you know where it belongs |
| the whole cluster restarts | is started again, once all members are back or removed: its id is in shared state, under `troupe/kept/`. A start that only a message has asked for is written a moment later. `start()` waits for that, and so does every node that is closed |
| its node is closed | gets 5 s to finish its work, runs `onStop` with `SHUTDOWN`, waits for its writes, and starts on another node a second or so later |
| it is passivated, or ends in an orderly way | is forgotten, until its next use |
| it is stopped | stays stopped until its next use, whatever comes back later from a cut, a pause or an old disk. That takes one small row for each stopped id, for good, under `troupe/stopped/` |

Each start has a new pid and a fresh behaviour; keep what must last in its saved state, or in shared state, where its writes stay in order. `start()` and `stop()` wait for the disks, so they need
three nodes or the single-copy setting (a lone node with no data folder keeps nothing, and does not wait). A message does not wait for them: it starts
the process again while a stop is still being written. A stop, and its 10 s, keep their place in their caller's order. A `start()` or `reach()` that is still open may take effect before it or after it. In a rolling restart, wait until
a node is ready before the next goes down: one that has seats grants no names for its first 3 s, and has state to copy.

### When a node is lost
Each of its names has one *heir*, which every node computes from the name and the hosts of its kind. After 1.4 s of silence, the first seat of each shard lists the node's names and sends each heir its share.
The heirs claim them when the lease has run out, 3 s after its last renewal, and drop the lists if the node speaks again. Every seat then asks again for whatever is still an orphan.

A lease never ends early. A closed connection or a refused dial is no proof of a death, since a firewall does the same to a node that runs on.

### Drains and shares
A drain goes only as fast as the heirs start the processes, and completes when they run there. It moves 64 to 2,048 at once: fewer when moves queue up, unless it would then take over 30 s.
A node that stalls for over half a second, time after time, claims no names and is sent no processes until that ends. A drain waits for hosts that are out of touch, up to 30 s
after their stream has ended. If processes are then left for lack of those hosts, the drain fails and names them; it can be ordered again once they are back or removed. A process that no other node offers to host stays.

A new node gets its share only as fast as it starts the processes, and not within 15 s of the loss of any node.
A move that only gives a new node its share has no last try: the process stays instead.
Others then go in its place. The share is given in up to eight rounds, at least 5 s apart, and what is missing after those is not made up for.

### Passivation
To passivate a process is to stop it while it is idle. Its next message starts it again. There are two ways, and neither loses a message
that was sent by name:

- Declare the kind with `KeepAliveOptions.DEFAULT.withIdleTimeout(time)`. A process that has handled nothing for that long, and waits for no
  callback, stops with `SHUTDOWN`.
- Let the process decide: it calls `self.idleTimeout(time)`, and then `self.stop()` in `onIdle`. It may also save its state first, and stop
  in the callback. If that keeps a sender waiting for a second, the `stop()` is called off and `onIdle` runs again later, so free resources in `onStop`. If it has postponed messages or callbacks, it finishes them before it stops.

For that, the senders are told to hold their messages back before `onIdle` runs, which costs a round trip, and they look the name up again
afterwards. So for frequent chores in a kept process, `sendAfter` is cheaper than `onIdle`. A `stop()` in any other handler takes effect at
once, and what is in the mailbox is lost, as its monitors and callers are told.

### When a process is given up
A process that passes a restart limit is given up. The kind's owner gets an `Escalation` (with no owner it is logged), and for 5 s messages
to it fail. After this rest, its next use starts it again; a singleton, or one of a kind `withRevival()`, starts by itself, also if its node is drained or closed meanwhile. Each time that it is given up again, the owner is
told and the rest doubles, up to 5 minutes (`withRest`), however often it is called. The rest is back at 5 s once the process has run
without a failure for as long as it last rested. Only its node remembers this, so it also starts over on another node.

`bin/troupe status` and the metrics show the processes that are down. `Kept.start()` and
`bin/troupe revive` end a rest at once.

### Retiring a kind
The cluster cannot tell a kind that a deploy has dropped from one whose host is slow to start. So it keeps waiting to start those processes, and calls no list of subscribers complete.
Once no node declares the kind any more, call `node.retireKind("session")` on any node. That stops all its processes, as `stop()` does, and leaves what they have saved.
It fails, and can be called again, while some node still hosts the kind or a member is out of reach.

### A name that is held without a process
A topic must outlive its entity's crashes and passivation. So its state is a *resource* of the hold on the name, and not of the process. (The package
`dev.troupe.names.resource` is for Troupe's own modules.) Say a room is passivated while it has subscribers. Its node keeps the name, `whereIs()` is empty, and the next
message starts the room again on that node, with the same topic. The name is given up when neither a process nor the resource needs it.

- To subscribe *locates* the name: if nobody holds it, some node takes it, but starts only a process that would have been revived anyway. Those who locate are paced like those
  who `reach()`.
- A drain moves such a name too, and it stays without a process. `moveTo` and rebalancing move only names whose process runs.
- A move waits until the resource has been copied from its last node, and a drain until nothing more is being copied from this one.

**The winner of such a name is told which node held it last, but only if that is certain.** A holder *signs* each grant that it has, and a replica passes the signature on with
its next grant. It drops the signature if a claim that may have won comes in between. The winner believes a majority of seats, so it hears of the last holder after every planned move,
whoever wins the race, and usually after a crash or a lost lease. It is told nothing if most replicas have restarted meanwhile, or the group may have changed more than three times;
a topic then begins a new epoch. A replica keeps a signature only with a name that it has to remember anyway.

## Sending
**A message by name is given to one pid, once, while its sender lives, and finding that pid waits at most a second for application code.** From there it is a message by pid. Nothing is forwarded or sent again.

### Order
- Each node looks a holder up once, and caches it. Until then a send, call, monitor or stop waits in its sender's *outbox*, as does a first publish to a group, and the sender runs on.
- What a process or thread sends keeps its order, by name or by pid. It waits only behind what may be for the same process: a kept name and its pids are one line, and a registered name or a group holds back all that follows.
- A process that ends takes no more mail, and dies when its outbox is empty, so its end is seen after its messages. A kill empties the outbox at once.
- A kept process's messages by name arrive before those of its next run, unless it has lost its name or their stream.

### When a message is dropped
- A message is dropped if nobody holds the name, if no holder is found in time, or if it must be encoded and cannot be.
- A call or a `sendTracked` then fails. A plain send comes back in `onUndelivered` and fires its sender's monitors of the name; a thread's fires all on its node. A script has only the monitors.
- Links, monitors and calls between the sender and the holder fire `NO_CONNECTION` before any later message, even if the holder was never found. So a watcher gets all its messages and then the true reason, or else `NO_CONNECTION`. A sender that is ended from outside loses its outbox, and its own reason signals that.
- What has left is lost only with its pid or its stream. A monitor of the name watches each pid that its node sends to. **Whoever must not miss a loss monitors the name**, and again after each `Down`.

### Moving
- Before a move or a stop, a process finishes its work: all that was sent to it by name, what it has postponed, and the callbacks of `ask`, `onComplete` and `continueWith`. Timers and later messages by pid are not waited for.
- **It tries.** Senders hold new messages back, and the try *commits* once the process has no work. When one has waited a second, the try is called off until the process has caught up. A sender that is finishing too, or holds up a reply, is let in within 50 ms.
- **The last try** commits although work is left, once that has not shrunk for half the stop timeout. After all of it the process stops with `Kept.UNFINISHED`, and is moved all the same. `Kept.MOVED` means that all was done.
- **The successor** takes messages and monitors from the commit on, and after a crash too. It starts once the last run is dead, and on another node only after that one's messages and writes have arrived. If a node of the move is lost first, it dies with `NO_CONNECTION`.
- Names that the process has registered do not move: after the commit their messages come back, and never start it again.

### Bounds
| | |
| --- | --- |
| A message waits for a holder | 10 s for a kept name, and 4.8 s for a registered one, which fails at once if it is known to be out of reach. None waits for over 3.5 s after its sender's last handler or hook. One that has waited that long, and whose successor has not started after 14 s, is signalled as lost |
| A sender waits for a try | 1 s, and 2 s for the last, which waits only for slow nodes |
| A monitor waits for a holder | 4 s. It covers only what its own node sends after it was made, and does not fire at `unregister`, but at the first send that then finds no holder |
| The stop timeout | 30 s (`KeepAliveOptions.withStopTimeout`), from the work's last new low. A handler or hook that runs 5 s longer is killed. On a closing node, progress earns no time |
| A sender is held back | from 256 KiB in its outbox. Names that are known to be out of reach do not count: it is held back from 10,000 messages for one, and `send` throws at 50,000, or at 256 MiB for the node |
| The holder's mailbox | is overdrawn by what has waited, and so is a successor's. `send` never waits for room. `offer` does, and first waits for the look-up (100 ms even with no patience) |

### Finding a process
`reach()` and `sendTracked` may give the pid of a successor that has yet to start. `whereIs()` gives only one that runs.

To find a kept process again after a `Down`, use `reach()`, and then monitor the pid that it gives. Waiting that way costs a row in a table and no
timer, and sends nothing while the name's group is cut off or a lost holder's lease still runs. The wait ends as soon as that is over, and so does a message's.
A `reach()` whose calling process has died, for any reason but `NORMAL`, starts nothing and may fail.

Look-ups stand in separate lines, by their class of work. A message's or monitor's look-up has the class of the first that waits for it. `reach()` has the class of its caller,
until a fault has made it wait: then it is recovery. At most 4,096 of each line are under way, and recovery's next ones begin only when the node's processes have dealt
with the last answers. A recovery's claims and its searches for topics, 16,384 of each at once, do not wait for that. After a heal its look-ups also wait while the node repairs its shared state. Time in a line does not count towards the minute of `reach()`, or the 10 s of `start()`, `stop()` and `moveTo()`.

## Limits
- A holder dies if its group's majority is across a cut, even on the larger side. A group that has lost its majority for good grants
  nothing until an operator declares those nodes down.
- It assumes that clocks differ in rate by less than 1% and go on during a pause. A machine may be replaced while it is still running.
- Fencing tokens rise whatever the clocks say, with one exception. After a restore of all disks from a backup, only the time of day shows that anything
  came later. They then rise if the cluster was down for longer than its machines' clocks have been wrong. A shard has a billion tokens in each view.
- A process that always has work, and needs messages by name to finish it, cannot be moved without loss, since answers cannot be told from new jobs. After its last try its calls time out, or it ends as `UNFINISHED`. Answer it by pid.
- A process that always has a callback outstanding, as in a long poll, uses up its stop timeout, and its mail waits through the second half.
- A process's last message for a name that is out of reach is dropped, which is signalled. Wait for `sendTracked` before stopping where that matters.
- Stages of futures that run on Troupe's own threads count as one sender, whose outbox takes 32 MiB. There a send by pid may overtake one by a registered name that is not cached, or a first publish to a group.
- A name's type is not checked between nodes: a wrong message crashes its receiver.
- A process that ended by itself can be started once more, if its node or shared state failed around its start or its end.
- What the replicas have forgotten is started unasked only once *every* member has been in touch with one and the same node for 4 s, since any of them may have the only copy of a
  stop. So after a restart of the whole cluster, a node that stays away delays that until it is removed. A message starts a process regardless.
  The same holds for a process that only a minority of them remember, as when it was started during a partition, unless just one member is away and none has restarted lately.
- `stop()` also needs two of the first three nodes of the name's `replicaGroup()`, since a revival may read only two of those. So it can fail on the larger side of a cut: for 3 ids in 10 if two nodes of five are cut off. Call it again after the heal.
- A stop is as safe as any write. If all three of its copies are lost or on removed nodes, a start that was left behind can bring the process back.

`bin/verify names` tries all this on real nodes at full size, and `bin/verify sim --scenario names,keeping,resources` in the simulator. The model is
`names.pml`.
