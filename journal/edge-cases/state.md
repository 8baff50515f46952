# Edge cases: shared and saved state

The manual gives the rules. These are the thresholds and rare cases behind them, as they stood at `9cbbb447`.

## How a write ends

Every write has its outcome within 5 s of being made, however long it waits behind others. `join()` returns only if it is acknowledged,
and `outcome()` tells the three cases apart:

| | Means | Then |
| --- | --- | --- |
| `Acknowledged` | It is on three disks, in three zones if those are in reach | |
| `Refused` | It is nowhere: `UNAVAILABLE`, `OVERLOADED`, `WRONG_TYPE`, `UNKNOWN_PARTS`, `TOO_LARGE` or `SUPERSEDED` | the detail says what to do |
| `Unknown` | Three nodes did not confirm it in time. It may take effect now, later or never | call `retry()`, or `retrying(patience)` |

A write gives up after 4.25 s, so that its outcome is in time on a busy node too. One that has not started after 3.5 s is refused. The reason is `OVERLOADED` only if it was crowded out by the 2,048 writes that a node runs at once, so
give the writes of a large burst `retrying(patience)`: those then wait their turn, however many they are. Presence waits in a line of its own, and so do reads that are made in the class `RECOVERY`. A large removal is made in parts of at most 4,096 elements or about 512 KB, and each part has 5 s.

A retry takes effect at most once. **Making the write again is no retry**: an increment may count twice. A removal may be
made again on any node: once that is acknowledged, it holds whatever becomes of the first.

One node's writes to the same thing take effect in order, even if it does not wait for them; a retry counts as a later write.
A removal undoes what it can see: this node's own acknowledged writes, and what the nodes in its reach have. It waits for every replica in reach, and is refused
if one has not answered after 4 s. A `set` may do without one slow node. So an element stays only if its add is still under way elsewhere, or is known only beyond a cut. While any of a
node's own writes to a shard is only on disks out of reach, its removals there are refused; if all three are lost for good, restart it.

## Writes of kept processes

A kept process runs on one node after another, and its writes keep their order across those moves and restarts.
**Its last acknowledged write of an element, register or map entry stands, whatever it wrote before.**

Say a user adds `lobby` to its set of rooms just as its node is cut off, so the outcome is `Unknown`. The user is restarted on another node and removes `lobby`,
which is acknowledged. When the cut heals the old add arrives, and is dropped before any reader or subscriber sees it. In the same way an old remove that
was still queued cannot undo a later add. An add by any other writer is concurrent, and wins as usual.

There is nothing to switch on. A write belongs to a kept process if it is made in one of that process's handlers or callbacks, and not in a stage that you have added to a future.

- A process that moves or stops keeps its name until its writes have their outcomes, so a write in `onStop` is made like any other.
- If the process loses its name, the writes that have not been sent yet are refused as `SUPERSEDED`. Once a run has ended, its writes cannot be retried.
- Its first write on a node may wait two round trips for a fencing token.
- Each removal or `set` leaves a small hidden row, a *fence*, which drops the late writes. It goes after about 10 s, once every member is in reach and the horizon is current.
- An increment belongs to its node's share of a counter. So an old `reset` cannot undo a successor's increments, but an unconfirmed increment that a later `reset` has not seen still counts.

### Notes

Only your code can tell which records are equal, and which of their fields must be kept. So where a key's elements, keys or values may hold a record or an enum of yours, a kept process first saves a *note* of each write
in a log on its name's seats. So it does for `delete`, which knows no type. Its later runs take what is noted as observed. A note goes once all three homes have the write.

- Such a write takes one more round trip and sync, which concurrent writes share. After a pause of 10 s it takes up to three round trips and two syncs more. Other writes, and starts, pay nothing.
- It needs a majority of the log's seats. The first one in a cluster's life switches logs on, which needs the leader.
- While a home is away, a process may have 1 MiB of notes. Those of one register or element replace each other. Beyond that, such writes are refused as `UNAVAILABLE`.
- If a node stops within 10 s of such a write, its note stays on the seats' disks until that process writes a record again.

## Changing a stored record

During an upgrade two versions of your application use the same registers. Say that version 2 adds the field `owner` to a record, and stores
`alice` in it. A node with version 1 reads the record without that field, changes something else and calls `set`. The stored value still has
`alice` as its owner, because `set` copies whatever its version does not know from the old value to the same place in the new one.

- This works in nested records, in an `Optional`, in a map's values, and in those elements of a list or set that have not changed.
- A new enum constant reads as if it had not been written: the field is null, or the collection lacks the element. It is kept in the same way.
- If the new value has no place for something unknown, the write is refused with `UNKNOWN_PARTS` and nothing is lost. That happens when the old
  version drops or replaces the part that holds it, or when concurrent values differ in it. Make that write on a node of the new version.
- A kept process's `set` also replaces what its earlier runs wrote and it cannot see. So each run's first `set` of a record, or under a record as key, is refused unless a home of the key answers.
  It takes the unknown fields from its own last value, also if that is only beyond a cut. Where another writer's concurrent `set` or `clear` differs from that in them, it stores a value for each.
- A field that you have removed for good is unknown too, so it is kept. `overwrite` is a `set` that erases it.
- A value cannot be read if it has a record or enum of a type that is not registered, or if all of it is one unknown constant. Deploy a new type everywhere before you store it.
  While a shared set or map has such an element or key, as after a class has moved, its reads fail with `WrongTypeException` and its writes are refused. `clear` takes all away.
- A shared set or map lacks each element or entry whose element or key has a constant that is unknown here. Only `clear`, or the removal of an entry above it, takes that away.
- A value cannot be read by a version to which two keys of a `Map` in it are equal, as when they differ only in a new field.
- If a field of a set's element or a map's key changes its type, what the other version has stored is unreadable, also where the field held its default.
  A remove or `set` that would take such an element for its own is refused with `WRONG_TYPE`. `clear` takes all away.
- The elements of a shared set and the keys of a shared map are known by their bytes, but a version takes all that it reads as equal for one: it merges them,
  and its remove or `set` takes them all away. A `set` leaves the entry under the key as it was stored.
  To find them, each node reads a collection of records through once, which took 0.7 s for a million, and from then on only what is new. Give a node's first write to a larger one `retrying(patience)`.
- A kept process's remove or `set` holds against its own late write from another version.
- A collection that has such elements or keys of another version cannot be read in pages, nor such an entry be subscribed to by itself. Remove and write them again.
  A subscription to one entry ends with that error as soon as the other version writes there under other bytes. To notice that, its node holds the whole map, once for all such subscriptions.

## When things fail

| | |
| --- | --- |
| One of a key's three *homes* is slow or dead | After 150 ms writes go to another node as well, which passes them on later. Removals wait for it, which for a silent node is 3 s, and are refused while its disk takes seconds to sync. While a home is away they wait so for every member. Subscribers move after 1 s |
| The network splits | Each side with three nodes takes writes. Reads and removals also need a home on that side. Replicas and subscribers agree within 3 s of the heal. A kept process's first `set` of or under a record needs a home |
| A side is cut off until its nodes are removed or replaced | Three or more go on taking writes. After the heal they hand them over, and only then exit. The unconfirmed writes of one or two are set aside |
| A process dies | Its presence entries go |
| Its node is out of reach | They are hidden within 5 s, come back if the node does, and are cleared if it restarts or is removed |
| A node restarts, with any disk | It answers no read, and is not ready, until it has merged with the others in reach. If all three homes of a key restart, it needs the key's whole group. While one that it needs is away it is ready, but answers no read of that key. `status` and the log say whom it waits for |
| A disk is full or failing, or hangs for 20 s | That node acknowledges and answers nothing, and tries again every 2 s. Its processes go on, and use the other nodes. New writes still get three copies, but older ones have two, and its shards' seats do not move, until you mend the disk or stop the node. Before a hang is noticed, removals of its keys are refused, and each `set` on that node waits 3 s for it |
| A disk is corrupt | The folder is renamed `state.damaged-TIME`, for you to delete, and the node fetches its share again. If `state` is a mount point, its files go to `state/damaged-TIME` |

A read or a subscriber that changes replica may see an older value for a moment. Once a subscription's `catchUp()` completes, its subscriber has been sent as much as a read would have told it. `state.replica(name)` reads one replica
alone. Where an old value would do harm, use `readAgreed()`: it reads all three homes, and waits until they agree, and have what other nodes have taken of that value in their place.
It leaves out nodes that are out of reach or slow, but not just after a heal (`state.isConverging()`). If `byAllHomes` is true, the value lacks no write that was acknowledged before the read.
It is false if a home was left out, or three other nodes were; removed ones count while they may still run,
and a replaced disk that is still listed counts beside any of those. The horizon takes one or two off that list within seconds, so machines that die one by one do not add up.
Three that were away together count until they hand over, or you give them up with `bin/troupe down`.
A node that has crashed counts like a replaced disk, as its folder may have been rolled back, until it has been able to ask the others. That usually takes a second. So does one whose store was set aside, and neither a restart nor its going ends that.
If such nodes and listed ones are three together, as after a power cut while a dead machine is listed, it stays false until you give the listed ones up.
A node that you have given up counts like a replaced disk too, until the horizon passes it. A write whose disks have all been given up no longer counts as acknowledged.
It is also false for a value with rows of over 64 kept processes, while other nodes may stand in for its homes. In `state.metrics()`, watch `shardsShortOfCopies` and `diskHealthy`.

## Limits

- **A heal takes time in proportion to what was written meanwhile.** Repair shares a lane with the replay of topics. After the 30 s cut of `workloads/partition.json`, with
  all cores busy, replicas have taken longer than the promised 3 s to agree. So they do if there is too little memory for presence.
- A node remembers its rows in the last 100,000 registers that it has set. Once it has set more, a `set` of any
  other is refused like a removal, while some of the node's own writes to that shard are out of reach.
- A removal, a `set` and an increment each write a small extra row, a trace, which goes within
  seconds and counts in `rows` until then. A `clear` or `delete` waits for, or is refused by, more than 8,192 of them (or 1 MB) in its scope.
- A counter has one row for each start of a node that has added to it. A reset, or the removal of a counter from a map, replaces each with a
  baseline, a hidden row that goes within seconds. If that node has restarted since, the baseline stays.
- A key takes 1 KiB, an element 16 KiB and a write 1 MiB. A node may have 250,000 small writes in flight, as many of presence, and as many reads.
  A home answers only so many megabytes at a time, so of thousands of simultaneous reads of large values some may fail as unavailable.
  So may a `set` in such a crowd, since it first has to find the value that it replaces.
- A key lives on one shard, so one busy key uses three nodes at most. One node's `set`s of one register go one at a time.
- A subscribed value is held in its node's heap: 570 bytes for a set of two, counting the home's part. A node may have one subscription for each 2 KiB of its heap, and at least a million.
- The newest rows are also kept outside the heap, at about 100 bytes for a small one, up to an eighth of the heap's size and at least 32 MiB. A node does not start unless
  `-XX:MaxDirectMemorySize` has room for that, for topics and for 16 MiB more. Older rows are only in RocksDB, which takes up to 200 MB more and two to four times the CPU.
- A presence write may wait 20 ms, to share packets and syncs with others. Where writes are frequent, any other may wait 8 ms. None waits so if it is its node's only write.
  Presence that is written in the class `RECOVERY` first waits up to 100 ms, so that a crowd's entries go in one delta for each shard.
- A page of `keys` looks at every key in the memory of the homes, which holds up their writes for about 50 ms if each has half a million.
- A wrong type is refused only if all three homes say so. Otherwise the write is kept beside the other type, and each
  reads as itself.
- Corruption is found when a block is read or compacted, and for rows in memory at the next start at the latest; nothing scrubs the disk.
- Removed elements leave nothing behind for more than seconds. Each start of a node takes up to 300 bytes of heap on the homes of every shard that it wrote to, twice if it used presence.
  That is forgotten some time after the start has ended and its rows there are all removed.

`bin/verify sim --scenario state,siege,zones,replaced-zone,horizon,stand-ins` checks these claims in the simulator, and `bin/verify state` on real nodes.

## Reminders

A reminder is a message that a process sets for itself, and that is saved with its state. **It comes at least once**, also after a move or a restart of all nodes. If the process does not run by then, it is started.

| `Saved<S>` | |
| --- | --- |
| `remind(self, name, delay, message)` | Sets one, in place of any of that name. `remindAt` takes an `Instant` |
| `remindEvery(self, name, period, message)` | One that repeats until it is cancelled. Those that were missed come as one |
| `cancelReminder(name)` | Takes it away. `clear()` and `stop()` do not, so a reminder starts a stopped process again |
| `reminders()` | When each is next due |

- **What its handler saves counts once.** Setting one is a part of the handler's save, and so is its going. Whatever else that handler does, such as sending a mail, may happen twice.
- If the handler throws, the reminder comes again after 5 s, or up to 5 s later if the process is passivated meanwhile. If it postpones the message, the reminder stays until that is handled.
- A running process gets it on time, and any other within about a second. That takes up to 8 s if the id's first seat is away, or was when the reminder was set. Each needs a save, so it waits while saves do.
- It never comes early by its node's time of day. If that clock is set forward, a running process still waits out the old delay.
- Pass the message's type to `messages(...)`, and give it a `@TypeName`. One that a version cannot read is logged as an error, and stays for a version that can.

## When things fail

A save is never reported as failed, since it may yet arrive. If it is not confirmed within 5 s, the process dies with `NAME_LOST` and is started again.
Its successor loads either the old value or the new one, and that choice stands. So a caller that got no reply must be able to repeat its request, as with the order's number above.

Each id is stored on the five seats of its name, normally on the first three. A cluster of three or four nodes has three seats.

| | Five seats | Three seats |
| --- | --- | --- |
| Starting a process needs | any three | any two |
| A save needs | any three | all three: while one is away, each save ends in `NAME_LOST`. A fourth node takes its seat after `repair-after-s` |
| Disks that may be lost or put back at a time | two | one. A value that was loaded but never acknowledged may be on only two |
| A seat that has restarted, or lost its store, counts again once it has compared itself with | three that count, or else all | the other two |
| After a power cut of all | it waits for all | it waits for all |

A cluster that had five seats and has lost nodes keeps four or three, and needs three of them for everything.

So a restart beside two absent seats stops that shard's saved state, and the moving of its seats, until one returns or you give them up with `bin/troupe down`.
`status` names them, and `down` warns if saved state may be lost. A node is ready once its seats count, or wait only for nodes that are away.
Beyond those limits a process starts from an older value, or the initial one, but only once the view records the loss. `status` then warns until you run `bin/troupe accept-loss`. Until then a former seat keeps what it has of those shards.
A disk counts as lost if it was given up, or is damaged, or is noticed to be empty or old.
A disk that is full, slow or hung is passed over. A damaged store is renamed `logs.damaged-TIME`, and fetched again.

The store is the folder `logs` in the data folder. It holds data, and no text: never clean it up. As it lies there, a backup has every save that was acknowledged before its first snapshot.
A cluster that has never declared such a kind, nor noted a write, has no such folder, and waits for none of this. The first declaration needs the cluster's leader.

## Notes

`keepWithNotes` is for a state that is empty most of the time: notes of work that a process has begun elsewhere, and that its successor must know of.
The chat's users note their joins and leaves until all replicas have them, and then call `clear()`. It differs from `keepSaved` in two ways.

- **A process without notes starts after one read**, which writes nothing. If a majority of its seats does not hold the very same empty value, as when one of the first three is away and the id has ever saved, the start costs what it does with `keepSaved`. A save on an empty state takes one more round trip and sync.
- **A save needs only a majority.** With three seats that is two disks, so saves go on while a node is away, and survive one lost disk. Keep there only what is also on its way to a safer place.

Any node may ask `node.hasNoNotes(kind, id)`, which is that same read. It starts no process, and does not disturb one that runs. True means that every note saved before the call has been cleared.
False means only that you must ask the process: it has notes, or its seats differ or are out of reach.

## Posts on disk

A durable topic's posts lie in the same store as its saved state, and the table above holds for them, with these differences.

- **A post needs three disks of five, but only two of three.** So a cluster of three or four nodes takes posts while one node is away, and survives one lost disk. The third gets them with the topic's next post, when it restarts, or else within about an hour.
- The first three seats keep all posts. Another seat keeps those that it took in their place only until they have them.
- A node that is new, or was down, copies what it lacks in the background. `status` shows that as catching up, and seats do not move meanwhile. So **a join or a drain takes as long as the history is large**.
- Each node deletes old posts by its own clock, at most a sixteenth of the age or size after their limit, and within about two minutes from then they are out of its journal too. The files shrink as later writes compact them. A wrong clock shortens or lengthens the age by its error, and readers see that while the other copies are out of reach. New limits apply to a topic from its next start.
- **Nothing is deleted early.** Once a node's posts take `log-disk-mb`, or its disk has less than 2% free (but 0.5 to 4 GB), the topics of which it is one of the first three seats refuse posts as overloaded. Saves, reads and copying go on. The last seconds' posts and what awaits compaction are not counted, so the folder may be half a gigabyte larger, or more.
- A topic keeps its epoch and last offset in about 300 bytes on each seat. They go once nobody has used or subscribed to it for its `age` and 30 days more, by the clocks of all its seats, unless it has a saved state or a reminder.
