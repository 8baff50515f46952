# Edge cases: what the manual of 0.1.0 leaves out

[The manual was shortened](../shortening-the-manual.md). These are its paragraphs and rows that were shortened or left out, as they stood at `6e5a2c59`.
They hold the thresholds, the rare cases and the reasons that the pages no longer give. They are not kept up to date, so where they differ, the manual is right. For example, an erasure now has a tag in place of a `job`, and a restarted node takes its share of the entities.

## Processes

| To | Use |
| --- | --- |
| Start a process | `spawn`, or `start` to wait for `onStart`. `SpawnOptions` adds a link, a monitor, a name or a mailbox limit |

### When a call times out

To make a retry safe, give the request an id and keep it for every attempt. The receiver stores the id together with the request's effect, and answers a repeat without acting again. An entity must keep both in its saved state, because a restart clears its fields. Topics do this for you with keys.

### Starting a process on another node

The start fails at once if that node is unreachable. A link or monitor that it asks for is in place before the process runs. `cluster.reachable()` lists the candidates, and `cluster.subscribe` tells a process when nodes come and go. To let the cluster choose the node, use an entity.

### Blocking

A handler may block, as on JDBC, or compute for a long time. Troupe notices within milliseconds and gives it a virtual thread of its own, so only its own mailbox waits. Use a connection pool to bound how many handlers reach a database at once. Keep nothing in a `ThreadLocal`, because the next handler may run on another thread.

### Overload

| Bound | Default | When it is passed |
| --- | --- | --- |
| One mailbox | 100,000 messages or 128 MiB | Its process dies |
| All mailboxes of a node | A quarter of the heap | The processes that are furthest behind die |

Signals never count against a mailbox. Sizes are estimates, and a large message that many mailboxes share counts once towards the node's bound. `offer` works across nodes too, if the mailbox has room for four messages from each sending node. `send` itself waits only when the node's bound is reached, or when this sender is filling a congested connection.

A process that keeps a lease or a heartbeat should call `self.setUrgent(true)`. Its turns then go ahead of the load, however long the queues are. Keep such processes few and their handlers short, since on a busy node they share a small part of its time.

Work that follows from a node's failure runs at a lower priority than live traffic. If a backlog of it lasts for a second, it gets half of the workers' time, and the node sends its packets on a beat of 5 ms to save CPU. You can give your own bulk work that priority with `WorkClass.RECOVERY.run(...)`. Whatever that work sends inherits the priority, on any node. It never changes the order of messages, but it can delay them for seconds, so give such work no short timeouts.

### Limits

- Java cannot stop a thread. A killed process handles nothing more, its thread is interrupted, and its calls into Troupe throw `KilledError`. What it has already sent arrives before its `Down`, so that and the release of its names wait for its open look-ups: a round trip, or up to 3.5 seconds in a fault. A loop that ignores all of that keeps its core.
- Beside a thousand handlers that spin, other processes go on answering. That those with the crowd's class of work and type of message can wait for seconds is a known issue, R11. Troupe confines such a crowd to half of the cores, and `availableProcessors()` is halved meanwhile.

## Messages

A value that you store must also read back equal. If a constructor or codec would change it or refuse it, the write throws the same exception and stores nothing.

### Registering

A node decodes only the types that you pass to `NodeBuilder.messages(...)`. Registering a type also registers its fields' types, and the members of a sealed interface. You must register whatever you put into a field of type `Object` or of an open interface yourself.

An unregistered type works within one node, and fails in the sender when it first has to leave it. So test on several nodes.

### Changing a type

A request is unreadable if the type that a pid in it takes has other numbers or elements, as `Pid<Set<Long>>` has beside `Pid<Set<Integer>>`. The exception is a call that comes straight from its caller, which converts a reply of numbers and collections. A name or an entity refuses a whole message that has type arguments. A stored value is declared by its class alone, so put a collection into a record instead of casting it.

An unreadable message is dropped and logged, and the links, monitors and calls between its sender and receiver fire `NO_CONNECTION`. The read of an unreadable stored value throws, and the value stays as it is. Neither is read as a wrong value, but for one known issue: the reply to a request that is only a pid.

A write keeps the stored fields that its version does not know. It is refused if the new value has no certain place for them: if it changes or removes such an item of a collection, or cannot tell which of two items it means. A removed field would count as unknown for ever, so declare it, and writes drop it:

### Moving or renaming a class

List former names oldest first, and never remove one.

### Protobuf, Kotlin and other types

**Protobuf.** Add the dependency `dev.troupe:protobuf`. Generated messages and enums, and `ByteString`, are then allowed, and you register them as usual. A type is identified by its full name in the `.proto` file, and its fields and constants change by protobuf's rules. Change a stored value with `toBuilder()`, which keeps the fields of other versions. An extension must be declared in the message's file, or in one that it imports. To send a reply address along, wrap both in a record:

**Kotlin.** Data classes, value classes and objects need no dependency. Everything that a class holds must be a `val` in its constructor. Kotlin's collections are copied at each send, and sets and maps lose their order. A sorted one or an `IdentityHashMap` is refused, since its copy would find other keys. A collection outside any class is copied only if Kotlin code makes the call. A list from `listOf` is copied for any caller. A missing property gets its default argument. A value class is a type of its own, so a change to or from one makes a value unreadable. Folders of format 7 and earlier do not record value classes, so a class that has values from then needs `@StoredByFormat7`. Compile for JVM 17 or later.

**Any other immutable class.** Implement `MessageCodec`, and name your class in `META-INF/services/dev.troupe.process.MessageCodec`. Equal values must encode to equal bytes if they are to be elements or keys of shared state. Where they do not, a stored class needs an `equals`. Troupe takes the codec's word that the values never change.

### Limits

- A message between nodes may take 72 MiB, and nest 100 levels deep, or 300 within a protobuf message. The link must be able to carry it within 4 seconds.

## Supervisors

To clean up at shutdown, a child calls `self.trapExits(true)` and implements `onStop`. If it also overrides `onExit`, it must stop when the signal comes from `self.parent()`. It is killed if it has not stopped after 5 seconds. A child must not call its supervisor while it starts or stops, because a `Supervisor` waits for it then.

### When things fail

- **The limit is passed.** The supervisor logs an error, stops its children and ends. Its parent treats that like the death of any child. A process that dies of it through a link has failed, so it is restarted even if it is transient.
- **Another node is lost.** Thousands of children may die through their links. They count together as one restart, and all come back, including transient ones. From a child's third such death in a row, each counts in full.

### Limits

- If a backoff is so long that the limit can never be reached within its period, the child is retried for ever. That suits a child that waits for a database.

## Entities and names

An *entity* is a process that the cluster keeps alive. It is addressed by its *kind* and an id, such as `session/ada`. The API calls it a kept process (`Kept`).

`keepAlive` can also take options for the whole kind, starting from `KeepAliveOptions.DEFAULT`:

| Option | What it changes |
| --- | --- |
| `withPlacement` | Where an entity first starts. The default is by load |
| `withoutRebalancing` | Entities do not move to a node that joins or restarts |
| `withStartOnDemand` | An entity that is lost with its node, or in a restart of all, waits for its next message. Its topic serves subscribers meanwhile, and a start needs no write |
| `withRestartLimit`, `withBackoff` | How often and how soon a crashed entity restarts |
| `withOwner` | Who is sent an `Escalation` when an entity passes that limit |
| `withMailbox` | The bound on each mailbox |

### Leases and fencing

Entities and registered names use the same lock. Each name has a replica group of five nodes. Its holder needs a *lease*, a grant that expires unless it is renewed, from a *quorum*, which is a majority of that group.

A holder whose node cannot renew for 2 seconds dies with `NAME_LOST`, before the lease expires at 2.35 seconds. For 20 seconds after a start or a late renewal, those are 2.5 and 3 seconds. Without a fault, no name is lost. Troupe checks the lease before each message and each send, but a pause can follow any check. So an outside system needs a *fencing token*, a `long` that rises with each new holder. The holder gets it from its `Name` or `Kept`:

### Sending

A message by name waits in its sender until the holder has been looked up. It is then delivered to that one process, at most once and in order, and is never forwarded or resent. A process's or thread's messages keep their order whether they go by name or by pid, and an entity's messages by name never overtake those of its earlier runs.

The message is dropped at once if nobody holds a registered name or its replicas are out of reach, and also if an entity cannot be reached within 10 seconds. A `call` or `sendTracked` then fails, and a plain `send` comes back to the sender's `onUndelivered`. A message that has already left can still be lost with its receiver. **To learn of every loss, monitor the name**, and monitor it again after each `Down`. Within 15 seconds the message is then handled, or comes back, or the monitor fires. Time that it waits for the receiver's own handlers and hooks does not count.

`whereIs()` tells where an entity is running. `reach()` starts it if necessary, and waits up to a minute for its pid. Monitors of a former holder fire within 5 seconds of its successor's start, even if it gets no message.

### Moving

An entity moves when its node is *drained* before a stop, when a new or restarted node takes its share, or when you call `moveTo("n2")`. **A move loses no message that was sent by name.** The entity first finishes its mailbox, its postponed messages and its callbacks. It then stops with `Kept.MOVED` and starts on the other node. Timers, subscriptions and registered names do not move, so set them up in `onStart`. Watchers of the old pid get a `Down`.

Senders hold new messages back meanwhile. If one has waited for a second, the attempt is called off, and is repeated when the entity has caught up.

If the remaining work does not shrink for 30 seconds (`withStopTimeout`), the entity stops with `Kept.UNFINISHED` and that work is lost. This can happen to an entity that is never idle and needs messages by name to finish, so send it replies by pid.

### Passivation

To *passivate* an entity is to stop it while it is idle. Its next message starts it again, and none is lost. Declare the kind with `KeepAliveOptions.DEFAULT.withIdleTimeout(time)`, or call `self.stop()` in `onIdle`. Free resources in `onStop`, because a waiting message can cancel the stop. A `self.stop()` in any other handler takes effect at once and loses the mailbox.

`Kept.stop()` stops an entity from outside, and it stays stopped until its next use. If a deploy removes a whole kind, call `node.retireKind(kind)` once no node declares it any more.

### Ending

An entity that stops itself in order stays stopped until its next use. Its watchers are told, and the reply of `stopAndReply` leaves, only once the cluster has stored that end on three disks. In two cases that reply is not sent, and the entity may run again:

| Case | Its watchers get |
| --- | --- |
| The end cannot be stored within 3.5 seconds, as in a partition or among two nodes | `NAME_LOST` |
| Its node has begun to close | `SHUTDOWN`, and so does `onStop` |

### When things fail

| Failure | The entity |
| --- | --- |
| Its node dies | Starts on another node after about 2.5 to 3 seconds, without waiting for a message |
| The network is partitioned | Runs on the side that has a quorum of its replica group, which may be the smaller side |

A singleton, or a kind declared `withRevival()`, starts by itself after it was given up.

### Limits

- `start()` and `stop()` are written to three disks, so they need three nodes. `stop()` can fail during a partition, and leaves one small row for each id.
- However a process ends, its last messages by name leave before its `Down`. They are dropped if it has lost its own name, or if their holder is out of reach or not found within 3.5 seconds. Its watchers then get `SENDS_DROPPED` in place of `NORMAL`. Wait for `sendTracked` first if the messages matter.
- A monitor of a name waits 4 seconds for a holder, and covers only what its own node sends afterwards.
- An entity that always has a callback outstanding, as in a long poll, uses up its whole stop timeout at each move.
- A name's message type is not checked between nodes, so a wrong message crashes its receiver. Type arguments could not be checked at all, so a name or an entity refuses a message that is itself a collection, an `Optional` or a generic record. A call whose request is nothing but its pid fails at such a reply. Put it into a record. So should a process that takes collections do with its own pid: sent by itself, it is not checked.

## Saved state and reminders

- The entity handles no further message until the save is confirmed. It holds no thread meanwhile. With `saveAside` it goes on at once, and must itself keep from revealing what is not yet confirmed.
- `onStart` and `onStop` may save too. Joining the save's future writes it at once, and a later throw does not undo that. Join that future or one of its own stages: a handler that joins `CompletableFuture.allOf` of it waits for ever, which is a known issue.
- A blocking `receive` writes nothing, except in a script, which has no handlers.
- The value outlasts `stop()` and passivation. `clear()` resets it to the initial value.

The value's type may change like that of a message. A `save` keeps the fields that only another version of your code knows, or throws if the new value has no place for them. `overwrite` drops them.

### Reminders

A reminder is removed in the same write as its handler's save, so that save takes effect once. Anything else that the handler does, such as sending mail, may happen twice. If the handler throws, the reminder fires again after 5 seconds.

A reminder for an entity that is not running is about a second late, or up to 8 seconds while a node is down. Neither `clear()` nor `stop()` cancels it.

### Records without an entity

Use a `RecordStore` for values that many nodes read and that need no entity each, such as one for each user. Any node reads a record in one round trip, which writes nothing. A writer gets a *promise*, which returns the record and fences off all earlier writers, and then commits.

- A read is `Unsettled` while its replicas differ, and from a promise until its commit. So always commit after a promise, if only the value that it has found. That also settles what a failed writer has left.
- A commit fails with `RecordFencedException` if a later promise was given. After any failure it may still take effect, and a new promise tells whether it has.
- Writers that compete fail each other. Give each record one usual writer, such as an entity for each `shardOf(id)`. `ids(shard)` lists a shard's records, and maybe some that were deleted.
- A commit is on three disks. In a group of three it goes on while one replica is away or late, and then says that it has only two.
- Committing the initial value deletes the record.
- A kind is one of records or of entities, never both. Once no node declares the entities any more, their saved values can be used as records.
- A record may take 4 MiB. A node may have 262,144 reads open, and as many writes, and refuses more. A call fails after 5 seconds without its turn, or without a quorum. Cancel its future when you no longer need it.

### When things fail

A save is never reported as failed, because it might still arrive. It waits for as long as its replicas keep answering. If too few of them have for 5 seconds, the entity dies with `NAME_LOST` and is started again. It then loads either the old value or the new one, and that choice is final. So make requests safe to repeat. The last order number above is enough for one caller that waits for each answer. With several callers, save the ids of the recent requests.

When many entities start at once, they take turns at loading their values, and their messages wait meanwhile. A start fails only if too few of its replicas have worked on it for 5 seconds.

A cluster of five that has lost nodes stays in the first column, with as many replicas as it has nodes left.

A restarted replica counts again only after it has compared its data with three others, or with both others in a group of three. **So do not restart a node while two others are down**, or one other in a cluster of four. The affected entities would wait until one returns, or until you run `bin/troupe down`.

If more disks are lost than the table allows, saves may be lost. Where Troupe can detect that, the entities of the shard do not start until an operator has accepted the loss. They may then start from an older value.

### Limits

- A value may take 1 MiB, and an entity's reminders 64 KiB. Beyond that, the call throws `SavedStateException`. Every save writes all of both.
- A value that this version cannot read is left as it is, and the entity crashes at each start.
- Loading costs two round trips and two syncs. For a value that is nearly always empty, `keepWithNotes` starts with a single read, and writes neither its start nor its end to disk. So after a restart of the whole cluster only a message or a reminder starts such an entity. In a cluster of three or four nodes, its saves need only two disks.

## Shared state

| Type | Writes | If two nodes write concurrently |
| --- | --- | --- |
| `presence` | `track`, `untrack` | Only a process's own node writes its entry, which goes when the process dies. Many such changes leave together, every 200 ms |

Every type has `read`, `readAgreed` and `subscribe`. Read a large set with `page`, `contains` or `excerpt`, which also gives its size, and a large map with `keys`. `state.keys(prefix, limit)` lists keys. A key keeps its type until you call `state.delete`.

A key or entry that was never written reads as empty, zero or false.

### How a write ends

| Outcome | Meaning | What to do |
| --- | --- | --- |
| `Refused` | It had no effect. `why()` gives the reason: `UNAVAILABLE`, `OVERLOADED`, `WRONG_TYPE`, `UNKNOWN_PARTS`, `TOO_LARGE`, or `SUPERSEDED` if the entity that wrote has lost its name | Fix the cause, or try later |

One node's writes to the same element take effect in order. An entity's writes keep their order even when it moves: a late write from its old node never undoes a later one that was acknowledged. That holds for writes made in its handlers and callbacks, but not in the stages of a future. A late increment still counts.

A removal undoes only the adds that it can see, so it first asks every reachable home. It is refused if one has not answered after 4 seconds. Once it has reached all homes, a removed element leaves nothing behind for more than seconds.

### Reading

`readAgreed()` asks all three and waits until they agree, or fails with `StateUnavailableException` after 4 seconds. **If the result's `byAllHomes()` is true, it includes every write that was acknowledged before the read.** It is false while a home is unreachable, or while three other disks are missing that might hold such a write. After a loss of all three homes, it fails until an operator has accepted that.

When it is false, treat the value as possibly stale. You may show it, but make no irreversible decision from it: refuse the request, or read again later. If it stays false, `bin/troupe status` names the missing disks, and `state.formerHolders()` those of removed nodes. An entity that must always load its own latest value should use saved state instead.

### Changing a stored record

Records may change as messages do. When an old version of your code calls `set` on a register, Troupe keeps the fields that only a newer version knows. If the new value has no place for them, the write is refused with `UNKNOWN_PARTS`. So is a `set` or a removal whose key or element stands for several stored ones that differ in such a field. Such a `set` is refused as `UNAVAILABLE` if the fields may have been cleared out of its reach: while no home answers, or while a home and two more nodes are away. `overwrite` erases such fields on purpose.

When an entity writes a record or an enum, Troupe first notes the write in its saved state store, so that its next run knows of it. That costs one more sync, and needs a quorum of the entity's replica group.

Prefer strings and numbers as set elements and map keys. Records work, but a collection that mixes two versions of them cannot be read in pages, nor can such an entry be subscribed to by itself. If a collection holds a type that is not registered, its reads throw `WrongTypeException` and its writes are refused.

### When things fail

| Failure | Result |
| --- | --- |
| A home is slow or dead | Another node stores the write and passes it on later, which is called *hinted handoff*. Removals wait up to 3 seconds for a silent home |
| A partition heals | Replicas compare hashes and exchange what differs, which is called *anti-entropy* |
| A node restarts with an old, empty or corrupt disk | It answers no reads until anti-entropy has brought it up to date |
| A disk is full or hangs | That node stores nothing, and its processes use the other replicas. It catches up when the disk works again |

### Limits

- A subscribed value is held whole in the heap of the subscriber's node, which may have at least a million subscriptions.
- `state.keys` scans every key in memory, which briefly holds up writes. Do not call it for each request.
- Anti-entropy takes time in proportion to what was missed, so it can exceed 3 seconds on saturated cores.
- A counter never wraps. Reads throw `ArithmeticException` while its sum does not fit a `long`.

## Topics

A message's `timeMillis` never goes back within its topic, unless a topic in memory is lost just as the clocks are set back. Once a cluster keeps saved state or durable topics, it is by most of the nodes' clocks, so one wrong clock does not show in it. If all clocks are set back, a topic's time stands still until they have caught up.

### An entity with a topic

The ticket tells the topic where to send the receipt. The key, `new Key(publisher, id)`, identifies the request: **a retry with the same key is published only once** while the first copy is retained, and for at least 15 seconds. A new epoch forgets the keys.

If a retry may come later than that, pass a position from before the first try, such as the topic's `head()` or that of the last event: `submit(key, after, request)`, or `publish(key, after, message)`. **It is then never published twice.** A topic that no longer has every key since that position answers `Receipt.TOO_LATE`.

An entity that decides slowly can keep the ticket and publish in a callback. It first calls `answerIfRetry`, which spares it that work for a key that is published already, and `turnAway` if too many wait.

The 15 seconds count up to the retry's `submit`. A request with a key that then takes over 5 seconds to reach `publish` is published only if the topic has forgotten no key meanwhile. Otherwise `publish` returns `Overloaded`.

| Receipt | Meaning |
| --- | --- |
| `Rejected` | The entity declined it. If it equals `TOO_LATE`, an earlier try may have been published |

### Overload

A busy topic answers `Overloaded` before its subscribers fall far behind. The node that refuses logs the cause, once in 10 seconds. To protect a whole node, ask `node.admission()` where requests enter it, before they reach any mailbox:

It admits everything until work begins to queue, and then only as much as keeps the queue short. Up to twice the node's usual traffic may wait longer before it is refused, and so may twice a peer's. A durable topic also refuses while its store is behind. Whatever refuses, the wait that it asks for grows for as long as over a fifth of the requests are refused.

### Many readers

A session should monitor its forwarder, and call `suspendAll` when that is lost. A forwarder must pace its own sends, or it can overflow a slow session. `Feeds` follows a changing set of topics, and `Feed.lend` lets the topic deliver straight to the sessions on the forwarder's node, which is faster.

### When things fail

| Event | Subscribers see |
| --- | --- |
| The entity crashes or is passivated | Nothing. One that returns to a topic that has had no subscriber for minutes gets a `Gap`, which is a known issue |

### Limits

- A key takes about 45 bytes of heap, for at least 55 seconds, or 135 in a durable topic. A node gives keys an eighth of its heap, and one topic keeps at most a million. Beyond that, new requests with a key are `Overloaded`. No key is forgotten early.
- `topic.subscribers(limit)` may be incomplete during and just after a failure. Its result says so.

## Durable topics

**A durable topic accepts and delivers a message only once it is on disk.** A dead node, a partition or a restart of all nodes gives subscribers no `Gap` and no duplicate. They get `Suspended` and `Live`, unless its owner was the only silent node when that was noticed, and the topic is back within 3.5 seconds. Everything else works as for an ordinary topic.

What a handler saves and publishes is written together, and not at all if it throws. Without saved state, a throw does not take a message back. Inside the entity, `publish` returns before the write is done, so act on its position only in the callback of `whenDurable()`. Joining that future writes at once all that the handler has saved and published so far.

### Retries

A retry key survives failures, and lasts as long as its message, or a minute if that is longer.

The owner has the keys of the last two minutes at hand. For a request with a key and no recent position, it also reads all older keys from disk, once, and keeps them at about 24 bytes each. The entity waits up to half a second for that, and then answers `Overloaded` until they are read. So pass a position where topics are many or long.

### History

`history(before, count, joinedAt)` returns the newest messages before a position, oldest first. A page has at most 1,000 messages or about 256 KiB. While `more()` is true, ask again with the first message's position. While too many pages wait on a node, further requests fail and may be repeated. Nothing up to the position `joinedAt` is returned.

The last page is marked `expired()` if older messages may have been asked for that are no longer kept. A page ends before a message that the asking node cannot decode. The request for the next page fails, and names that position.

After a restore, a page is marked `lost()` if messages of its epoch are missing between it and `before`. If the topic no longer knows the epoch of `joinedAt`, it cannot tell which earlier epochs came after that. It then gives only the present one, and the request for older messages fails with `HistoryWithheldException`. A subscriber with such a `notBefore` gets a `Gap` in their place.

### Summaries

These make a list of many topics, such as an inbox, without waking them. `latestTimes` reads when each last published, in one question for each shard. `summary` gives a topic's last message, and counts those that it keeps after a position. Do not subtract offsets for that, since they leap at a restore.

Both have every message that was accepted before the call. `summary` needs the topic's owner only if the replicas differ, as during a write or while one is down. Its count includes messages that a restore from copies of different ages has lost between two others.

### Revising

A replaced message keeps its position, time and key. In the place of a withdrawn one, readers get a notice with the placeholder. Summaries pass over notices, and `isNotice()` lets other readers do so. A topic carries out one revision at a time, each in two writes.

`reviser.keep` gives one topic an age or a size of its own. `scan` reads a topic forwards without waking it, and `ids` lists a kind's topics.

### Exporting

**If it throws, only the topics at fault wait.** It gets the batch again in ever smaller parts, and a message that it refuses by itself is tried again every few seconds. The same holds for a message that its node cannot decode. After 5 seconds, `bin/troupe status` and a metric name the topic, and the log has the exception. To get past such a message, have the exporter skip or change it. A call that has not returned for 30 seconds is reported too, and holds up all topics of its node.

**While any node has an exporter, no message is deleted before it is exported**, whatever the limits say. A full disk then refuses new messages. That ends a minute after the last such node has restarted without one. An exporter that is added later begins with a `Gap` for what has been deleted.

### When things fail

Only a drain moves a cluster to the second column. One that has lost nodes still needs three disks. A third replica that has missed a message fetches it as soon as it can, and `bin/troupe status` lists a problem until then.

A write waits for as long as its replicas keep answering. If too few of them have for 5 seconds, the entity restarts and its requests end as `Unconfirmed`. A new epoch, and so a `Gap`, follows only a restore from backup, the loss of more disks than the table allows, or 30 days of disuse after all messages have expired. The messages that a restore brings back keep their positions. A subscriber that resumes among them gets the rest of them, and then the `Gap`.

### Zones

**With five or more nodes in three zones, an accepted message or save outlives a zone and one more node**, even if both are lost at once. A group's three homes are in different zones. If one is slow or dead, the other replica of its zone stands in, or else two others do. The group may still wait for you after such a loss.

| Meanwhile | A write |
| --- | --- |
| One replica is slow or has failed | Passes it over |
| Two are slow | Waits for one of them, if the rule needs it |
| Two have failed, or a zone is out of reach | Takes any three disks, and outlives any one zone. The rule holds again once the homes have caught up |
| The cluster has two zones, or groups of three | Is in two zones, unless the replicas of one have failed |

A replica has *failed* once it has answered nothing or declined everything for half a second while most others answer, or is 3 seconds behind. A home that finds a message on no node in reach logs an error, and `status` names the nodes that may have it. The loss goes on record when you declare those down.

### Full disks

**One topic cannot fill the disks for the others.** Once it keeps three times what its disks have free, it refuses new messages as `Overloaded`, and its node logs that. So one topic takes at most three quarters of `log-disk-mb`. Withdrawals and clearings are never refused for room.

With five or more nodes, a full node is passed over as a dead one is, and stops only the topics that have no three other disks.

### Limits

| Limit | Default | Beyond it |
| --- | --- | --- |
| The setting `log-disk-mb` | Until the disk is nearly full | New messages are refused as `Overloaded`. Nothing is deleted early |

- A message with a retry key is kept for at least 135 seconds, whatever the age and the size allow. So are the messages after it.
- Each message first goes to a journal, the files `logs/journal-*`, which takes up to about 1.1 GB on a busy node and 12 MB on an idle one. It is overwritten there within about five minutes. By then it lies in the files `logs/volume-*`. An expired message leaves those within a day, and until then they may take twice the room of what is kept.
- A topic that opens reads its last keys back from disk. Such keys may take a fifth of a node's heap.
- Older keys may take a 16th of the heap, and are read again if they have had to make room. A topic whose own do not fit logs a warning, and answers `TOO_LATE` to each request with a key and no recent position.
- `publish(message)` waits while its topic has 4 MiB on the way to disk, or its node a 64th of the heap, up to 32 MiB. Requests are `Overloaded` once the node has a 32nd of its heap on the way, those to the busiest topics first, or their topic 4 MiB.
- While commits take over 0.6 seconds, a node keeps in flight only the requests that it has lately stored in half a second, and at least 64 KiB. The rest are `Overloaded`. Slow replicas hold back only the topics that need them.
- With saved state, one handler may publish a 32nd of the heap, but at least 17 MiB and at most 64 MiB. Each message counts 128 bytes more. Beyond that, `publish` throws `InvalidMessageException`.
- Such handlers that publish over 256 KiB share a 128th of the heap, up to 16 MiB. Beyond that, `publish` may wait for others to return. About one a second goes on even if none does.
- **Only a limit that you state lowers what is kept.** One that you leave out is the default, or what the cluster has had for the kind if that is more. The log says which holds, and warns when it falls.
- A changed age or size holds for all topics of the kind, also those that nobody uses. While the nodes differ, the larger one holds.
- That includes a node that is away, even once it has been removed for its silence. To end its limit, drain it, declare it `down` before or after that removal, or lower the limit after its removal, by however little, so that all members that declare the kind have one value. If the rest have that value already, lowering it on one member is enough.
- Age is judged by the clocks of most nodes. Nothing is deleted while most are out of reach.
- Adding or removing a node takes as long as copying its share of the history. A node fetches up to 4 MiB of it at a time, and less on slow links.

## Spring Boot

### Properties

Any other property under `troupe.` stops the start. A path may begin with `file:`.

### Stopping

On SIGTERM, readiness turns off and the node drains for up to a minute, while requests are still served. Then the web server, the executors and the beans that depend on the node stop, the node closes, and the other beans are stopped and destroyed. So `onStop` may use your beans, but a `@PreDestroy` method may not use the node. If one of Spring's executors is set to wait for its jobs, the node waits for them as long. The `@Scheduled` methods of beans that depend on the node are then cancelled. If there were any, it waits for the executors once more.

## Configuration

### A cluster

**A cluster is founded only once.** `init` puts a founding mark into each node's `data` folder, and the node removes it when it has joined. That keeps nodes with lost disks from founding a second cluster. So leave out `data` if you ever copy a node's folder again.

### In containers

Containers start with empty volumes, so you found the cluster with a command instead. The Helm chart does all of this for you.

3. Start the nodes. They wait, and are not ready yet.
4. Run the release archive's `troupe` against any one of them, with the number of nodes to wait for. There must be at least three `seeds`, and all of them must be running.

The command does nothing if a cluster exists already, so a job may retry it. `node.found(3)` does the same from Java. Do not make either part of a node's start, or nodes that have lost their disks could found a second cluster.

### Settings

| Setting | Default | Meaning |
| --- | --- | --- |
| `repair-after-s` | 60 | How long a silent node stays a member, at least 5. Its seats are replaced up to 15 seconds sooner, but no sooner than after 35. Use the same value everywhere |
| `written-by` | | Only for upgrading an old data folder |

### The JVM

A node that runs out of memory halts the JVM with status 70, and runs no shutdown hooks, unless you have given it an `onFailure` handler. With `-XX:+ExitOnOutOfMemoryError` the JVM ends itself first, with status 3.

A node needs Netty 4.2 and the JDK modules `jdk.jfr` and `jdk.management`. RocksDB unpacks native code into `java.io.tmpdir` or `ROCKSDB_SHAREDLIB_DIR`, which must not be mounted `noexec`. If you set `-XX:MaxDirectMemorySize`, allow an eighth of the heap (at least 32 MiB), plus `retention-mb` and 16 MiB, or the node will not start.

G1 costs the least CPU and recovers best from failures. With 4 cores or more, add `-XX:MaxGCPauseMillis=8 -XX:GCPauseIntervalMillis=2000 -XX:+UnlockExperimentalVMOptions -XX:G1NewSizePercent=1`, or its pauses will set the p99. `-XX:PerMethodTrapLimit=1 -XX:PerBytecodeTrapLimit=1` speeds up a recovery, because the JVM then keeps more of its compiled code. The chat server's `lib/collector.options` has these and a few more, each with its reason.

The JVM caches DNS answers for 30 seconds. Where nodes change their addresses, set the security properties `networkaddress.cache.ttl` and `networkaddress.cache.negative.ttl` to 1.

### Stopping

| Method | What it does |
| --- | --- |
| `drain()` | Moves the node's entities to other nodes, and runs the tasks that you gave to `onDrain` |
| `close()` | Stops the node, which stays a member and can be restarted |
| `leave()` | Drains, hands over the node's data, and leaves the cluster for good |

On SIGTERM, a shutdown hook drains for up to a minute and then closes the node. To do that yourself, turn the hook off with `NodeBuilder.withoutShutdownHook()`. A node that stops does not end your own threads, so end them when `node.whenStopped()` completes.

A node *fails* if a root supervisor gives up, if one of Troupe's own threads dies or is stuck for 15 seconds, or if the cluster has removed it. It logs the reason and exits with status 70, so run it under something that restarts it. `NodeBuilder.onFailure` replaces the exit. Neither overload nor another node's fault makes it fail.

## How a cluster works

### Shards and replicas

Every name and key is hashed to one of 512 *shards*. Each shard has a *replica group* of five nodes, or three in a cluster that was founded with fewer than five or drained to fewer. A cluster that has only lost nodes keeps as many replicas as it has nodes left, and goes on writing everything to three disks. A *replica* is one node of such a group; logs and tools call its place a *seat*. The group grants the shard's names and stores its saved state and durable topics. Its first three nodes, which are in different zones where possible, are also the homes of its shared state.

### Membership

| Event | What happens |
| --- | --- |
| It stays silent for 45 seconds | Other nodes take its seats. They vote within seconds, and then copy its data |
| A removed or replaced node reconnects | It hands over any writes that only it has, and exits. If you start a removed node again, it joins and gets its former shards back |
| All nodes stop, as in a power cut | The cluster resumes once all voters and most members are back. It goes on without a voter only on your word |

A group needs three of its five replicas, and a zone has at most two. So the cluster bears the loss of a zone, and that of a node as well if its seats have been taken by then. If a third replica stops or restarts before that, the group waits for you, since those three may have the only copies of a write.

A restart on the same machine counts towards quorums at once. A replacement on another machine first waits about 4 seconds, until the others have stopped counting the old node, which might only be cut off. If too many nodes are missing for that, the cluster waits for you.

### Removed nodes and old disks

Three nodes that are cut off together go on acknowledging writes, even after the others have removed them. So a removed or replaced node may hold the only copies of a write, and `bin/troupe status` lists it as *not handed over* until its data is known to be safe.

One or two such nodes cannot hold all three copies. They leave the list by themselves, a few seconds after all members have exchanged their data. That point in time is called the *horizon*. Three nodes that were away together stay listed until they return or you give them up with `bin/troupe down`. A node that crashed counts towards those three until it has compared its data with the others, because its disk might have been rolled back. On Linux that applies only if its machine or container has restarted too, since a small file in `/dev/shm` shows how far the disk had come.

A store from before the horizon is never merged, because it could bring back removed data. Its node renames it `state.stale-TIME`, and fetches its share again.

### Connections

| Cause | Meaning |
| --- | --- |
| `REFUSED` | Its process has ended, which is noticed within a second |
| `STUCK` | Data did not move for 3 seconds, or a message waited for 4 |
| `OVERFLOW` | 128 MiB were waiting for the peer, or a 16th of the heap for all peers. A small heap raises that to a quarter of it, within 112 to 256 MiB |
| `REPLACED` | The peer restarted |
| `BY_PEER`, `REQUESTED`, `STOPPING` | One side ended it on purpose |

Anyone with a certificate from `tls.authority` is trusted as a node. Host names are not checked, and there is no revocation. Strangers are turned away, and their floods and garbage harm no node.

### Sick machines

A slow machine does more harm than a dead one, because nothing replaces it. So a node *rests* if its disk takes 250 ms to sync, or if its links lose 3% of their packets or delay them by 250 ms. It drains and reports that it is not ready, but keeps its data. After 20 healthy seconds it takes work again.

A majority must agree to each rest, and only one node rests at a time, or under a tenth of a large cluster. Entities leave a bad link all together, and their subscribers may be suspended for some seconds.

A node has too few cores if its work has waited 50 ms in 10 of the last 16 seconds, while it used under 60% of the cores that it started with. If most nodes are far quicker, it *yields*: it hands over its entities and kept processes, the busiest first, so that no other node's requests wait for it. It stays ready and keeps its clients. If its work has still waited 600 ms in 12 of them, it rests. One node yields at a time, or under a third of a large cluster. After 20 healthy seconds it hosts new entities again.

If only the link between two nodes is cut, their stream ends as usual. Five seconds later they reconnect by a *detour* through a third node, which can read the traffic.

## Operations

`bin/troupe` talks to one running node, which asks the others. It finds a local node through `TROUPE_CONFIG` or `-c FILE`, and a remote one through `--url` and `--token`. The release archive has a `troupe` that needs only a Java runtime.

| Command | What it does |
| --- | --- |
| `status` | Shows members, reachability and missing copies. It exits with 3 if there is a problem, and with 0 if there are only warnings. With `--wait SECONDS` it first waits for that |
| `top`, `tree` | Show the cluster's processes `--by` `mailbox`, `messages`, `busy` or `restarts`, or the supervision trees |
| `inspect PID` | Shows one process, and for how long and where its handler has been running |
| `list`, `saved`, `export` | List, mend and export what is stored |
| `finalize` | Ends an upgrade |
| `recover [NODE...]` | Goes on after disks were lost, moved or restored |
| `whereis NAME`, `get KEY` | Show a name's holder, or a value of shared state |
| `page` | Prints a link to the live page below |
| `revive KIND[/ID]` | Starts entities that were given up |
| `drain NODE` | Makes a node hand over its processes and data, and leave for good |

These commands take `--json`, and `--help` lists their options.

### Stored data

**`list`** reads the disks a page at a time, in no useful order, and starts no entity. It has each id that had a saved state or a durable topic throughout.

**`saved get`** also shows a state that the node cannot read. `@type` names a class where the declared type leaves a choice, and `#` marks a name that this version does not know. `set` takes only what this version can read, and `--if DIGEST` only if nothing was saved since `get`. `set` and `clear` print what undoes them, and keep the reminders. A running entity dies with `NAME_LOST` and starts from the new state. They work on records too, but tell nobody who holds a copy.

**`export`** passes what the topics still keep to the exporter of the node that you ask, beside the usual export. Old messages may so follow new ones. The chat sends no push again. A run that stops says how to resume it.

### Sizing

- **Run at least five nodes in three zones**, which tolerate any two failures. Each zone stores one whole copy, so a node that is alone in its zone stores twice as much as the others. Six nodes are even.
- Give the JVM three times its live heap, and the heap at most 60% of the machine's memory. Outside the heap, the stores take up to an eighth of its size plus 550 MB, and topics take `retention-mb`.
- In an overload the queues may take the other two thirds of the heap. `HeapShare` has their shares, and what is left for your own.

For example, take 2 million processes like the chat's. The benchmark puts 250,000 of them on 4 cores, so begin with nine such machines in three zones. If a zone is lost, each survivor holds 333,000 processes, or about 400 MB of live heap. A heap of 2 GiB in 4 GiB of memory is then enough. Your own fields, sockets and traffic come on top, so measure them. More cores shorten a recovery.

### Starting warm

A JVM runs new code slowly until it has compiled it, and a death runs much code for the first time. An ahead-of-time (AOT) cache lets a node begin with its classes linked and with profiles of that code.

`bin/tidewire train` makes one, in a minute or two on four free cores. It runs four servers on loopback, with some hundred clients, a pause, a death and a restart, and needs 4 GB of memory. `serve` and the benchmark use the cache unasked, and in a checkout a benchmark of over 200,000 users makes one first. It lies in `cache/` of a release and in `target/aot` of a checkout, and takes 100 MB.

A cache fits one build of the jars and one build of Java. A release ships with one, and the Dockerfile makes the image's own. With any other Java, or after an update of it, the server says so and starts cold, which costs only speed. Then train again. The JVM also refuses a cache if the jars' times have changed, so copy them with `cp -a` or `tar`. For a heap of over 31 GB, train with `JAVA_OPTS=-XX:-UseCompressedOops`.

With `CAP_SYS_NICE`, a node gives its optimising compiler only idle time in the first 6 seconds of a recovery, which shortens that on few cores.

To train a cache for your own application, start one node of a test cluster as below. Give the cluster its usual traffic, kill and restart another node, and then stop the first with SIGTERM. The class path must have only jars.

### Ports

The admin endpoint and the chat listen on loopback until you give them an address, and the server API is off. A node sets its data folder to mode 700, and `init` writes keys and tokens with mode 600. A node warns if every user may read its key or its admin token.

### Monitoring

The admin endpoint speaks plain HTTP, so keep it on a private network. Its token can read all shared state and remove nodes.

| Path | Meaning |
| --- | --- |
| `/live` | 200 if the node runs a task within 3 seconds, and each of its event loops within 5. Restart it only after several failures |

Once a node has joined, neither probe depends on other nodes. For your own Micrometer registry, call `node.metrics().bindTo(registry)`, and add your own meters with `node.addMetrics`. The alert rules say what to do about each alert, and there is a Grafana dashboard.

| Alert on `troupe_...` | Severity | Meaning |
| --- | --- | --- |
| `shards_short_of_copies` > 0 for 5 minutes | Page | Some data has fewer than three copies. Restart nothing, and bring the node back or add one |
| `shards_stopped` > 0 | Page | Acknowledged writes may be lost, and their shards wait for you |
| `leader_known` = 0 for a minute | Page | No node can join or restart |
| `logs_shards_out_of_reach` > 0 | Page | Accepted messages are only on nodes that are away, and are lost unless one of those returns. `status` names them |
| `disk_healthy` = 0, `logs_full` = 1 | Page | A disk is failing or full, or durable topics have reached `log-disk-mb` |
| `kept_given_up` > 0 | Page | Entities are down after too many crashes |
| `saved_failures_total` keeps growing | Page | Entities cannot load or save their state |
| `exports_stuck` > 0 for 5 minutes | Warn | Topics are not exported, and keep their messages. `status` and the label `topic` of `export_stuck_seconds` name the first few |
| `export_lag_seconds` > 300 | Warn | The exporter is behind, by `export_backlog_messages` |
| `logs_disk_bytes` nears `logs_disk_limit_bytes`, or `disk_free_bytes` is low | Warn | The node will soon refuse durable messages |
| `topics_published_total` stops growing | Page | No post is accepted |
| `tidewire_connections` > 60% of `tidewire_connections_limit`, without that prefix | Warn | A lost zone's clients would not fit |
| `upgrade_pending` = 1 for a week | Warn | An upgrade waits for `finalize` |
| `peers_reachable` < `members` - 1 | Warn | A node or a link is down |
| `sick` = 1, `stream_detours` > 0 | Warn | A disk is slow, a link is bad or cut, or a node does not get its cores |
| `writes_total{outcome!="acknowledged"}` grows | Warn | Fewer than three disks are reachable, or the node is overloaded |
| `names_lost_total` or `stalls_total` grows | Warn | The node was paused, starved or cut off |
| `mailbox_overflows_total` or `topics_refused_total` grows | Warn | A process or the node is overloaded |
| `logs_backlog_seconds` > 1 for a minute | Warn | Saves and durable messages wait for their replicas' stores |
| `queue_wait_seconds` > 0.5 for a minute | Warn | That `queue` is behind: `workers`, `network` or a protocol's thread. See also `queue_bytes`, `reads_in_flight`, `topics_requests_open` and `topics_requests_bytes` |
| `certificate_expiry_seconds`, a Unix time, is within a week | Warn | Renew the certificate |

To find a store that is behind, compare the nodes' `logs_queue_depth` and `logs_queue_age_seconds`. The queue `sync` waits for the disk, and `commit`, `read`, `merge` and `repair` for one of the store's threads. `logs_stalled_seconds_total` grows while RocksDB's compactions are behind, and `logs_hedges_total` while replicas are late.

The chat server never waits for its log. It holds back a MiB, then drops lines, and `status` and `console_blocked` tell you. In your own application, call `StandardStreams.neverBlock()`, and give any log that is not the console an asynchronous appender.

Flight Recorder gets the events `troupe.Crash`, `Restart`, `MailboxOverflow`, `NameLost`, `StreamEnded` and `ViewChanged`.

| The log says | What to do |
| --- | --- |
| `has stalled` | The message names the cause. Look for long collections, swap, a CPU quota or a blocking log appender |
| `set aside`, `older than the cluster's horizon` | The node is fetching its data again. Delete its `*.damaged-TIME` or `*.stale-TIME` folder once `status` is well |
| `is waiting for` | See below |

### Restarting and upgrading

No acknowledged write or published message is lost, but latency rises while entities move. They do not move back by themselves.

**Upgrade Troupe itself in the same way, one release at a time, and then run `bin/troupe finalize`.** Until then the new nodes speak the old wire version and keep the old format on disk, so any node can go back. Afterwards the old release is refused. Finalize before the next upgrade.

From wire version 8 or earlier, or to skip a release, stop all nodes, back up their data folders, and start them all on the new release. To go back, restore that backup.

### Adding, removing and replacing nodes

- **To remove one**, run `bin/troupe drain n4`. The node then stops, and joins again if anything restarts it. At least three must remain, and the drain fails if one of those three is lost meanwhile. A drain that leaves fewer than five also lets two disks acknowledge a durable message, so that only one disk may be lost. If it was a seed, correct `seeds` on the other nodes and in `my-cluster`.
- **If a node dies for good**, it is removed after a minute. You need to act only if `status` goes on listing it. If only three nodes are left, every save, durable message and start of a saved entity needs all three, so `status` lists a problem until you add a node.

1. Stop the old node if it still runs. While it runs with a dead disk, its data is not copied to other nodes.
3. Start the node. It joins under its old name and fetches its share, even if it has been removed meanwhile.

This is safe even if the old machine is only cut off, and even if the new one starts on a snapshot of its disk. The old node hands over and exits when it reconnects.

### After a power cut

Start every node on its own disk, and the cluster resumes with all acknowledged data. It waits for every voter, and each shard for every replica, however long that takes. A late node may have the only copy of a write, because a disk that went back to a snapshot cannot always be told from a sound one. `status` and the log name the nodes that are missing.

If a node is gone for good, start one under its name on an empty disk, or name it to `recover`. That warns that writes may be lost. Nothing is, unless two of the other disks were lost or rolled back too.

### When the cluster waits for you

**Use it only if the old machines cannot be running.** Otherwise you can get two clusters, and two holders of one name. It says what it gives up and asks, and asks again if a loss comes to light. It confirms only the nodes that it has shown, and stops if another is replaced meanwhile. It refuses a node whose port accepts connections. Without `--moved`, most volumes on other machines count as snapshots: a loss is recorded, and durable topics begin a new epoch. With it, a snapshot's loss would go unreported.

| Command | What you say with it |
| --- | --- |
| `confirm NODE...` | The machines that these nodes have replaced are off |
| `down NODE...` | These members, or these ids of disks that have not handed over, are gone for good. Until then drains may be refused, and `byAllHomes` may be false |
| `accept-loss`, or `node.acceptLoss()` | No newer disk can be recovered. Until then the shards with a loss start no saved entity or durable topic, and refuse agreed reads |

### Backup and restore

`status` warns of a loss only if some node has no folder from the backup, or finds a store in it missing or damaged. The nodes' logs may do so too, because the copies differ in age.

### Certificates

Certificates from `init` last ten years, and `status` warns 30 days before one or its authority expires. What has expired admits no node. Nodes reload their PEM files, so a renewal under the same authority needs no restart. Your own certificates must be valid for both clients and servers.

To issue a new certificate from `init`'s authority, move `my-cluster/n2` away and run `bin/troupe add` for `n2` again. Then copy only the new `n2.pem` and `n2.key` over the node's files. The authority itself also expires after ten years.

To replace the authority, as after a leaked key, run `init` into a new folder and make three rolling restarts:

Make the same changes in `my-cluster`, and finish by putting the new `ca.key` there. To change a token, replace its file and restart the node.

## Kubernetes

`bin/release 0.1.0` builds an archive with the commands `troupe` and `tidewire`, a Dockerfile and a Helm chart. In the unpacked archive, run:

| Task | What to do |
| --- | --- |
| Found the cluster | Nothing: `helm install` runs `troupe found` in a Job. No upgrade or rollback does. If you had to repair the install with an upgrade, run `troupe found 6` in a pod |
| Deploy | Run `helm upgrade`. One pod at a time waits up to `waitForStatusSeconds` for `troupe status` to exit with 0, drains and restarts. After an upgrade of Troupe, run `troupe finalize` in a pod |

### Limits

- **The image has never been built, and no pod has run on Kubernetes.** `bin/verify release` renders the chart and runs its commands, probes and hooks as plain processes. The Grafana dashboard's queries are tested, but not its display.

## Running Tidewire

`bin/tidewire demo` starts five nodes with simulated users, and prints the address of a page, whose port `--port` can fix. There you can kill the node that holds your room, or two nodes, or all five, and see that no post is lost. It needs two cores and about 1 GiB of memory. It listens only on loopback, and other sites cannot use it through your browser. Ctrl-C stops it and deletes its files.

Each node prints its WebSocket address once it is ready. A token lasts a day, unless you pass `--hours`. Put a proxy with TLS in front of the nodes, and use `GET /ready` as its health check.

**An accepted post is on disk before anybody sees it**, with the durability of any durable topic. Posts are kept for an hour, within 1 GiB for each room, and `--keep-posts SECONDS` changes the time. For a year, give every node `--keep-posts 31536000`. A node that starts without the option keeps what the cluster has had, so only a stated value lowers it. A room can have limits of its own.

With `--keep-posts 0`, posts stay in memory for a minute and can be lost with their node, as can their keys. There is no export, no list of conversations, and nothing can be edited or erased. All nodes must have 0 from their first start, and you must stop them all to change it.

### Tokens

The `--jwks` address must use HTTPS, except on loopback. For a private certificate authority, put `-Djavax.net.ssl.trustStore=FILE` into `JAVA_OPTS`.

With a secret as with `--jwks`, a token's `typ` header, if it has one, must be `JWT` or `at+jwt`.

A node caches the provider's keys for 5 minutes, or for a day while the provider is down. When it refuses a token, it closes the connection with 4001 and logs the reason.

### The server API

Your own servers can post, read, erase and manage members over HTTP. `openapi.yaml` describes every request.

| Request | What it does |
| --- | --- |
| `POST` or `GET /v1/rooms/{room}/posts` | Posts for any author, or reads a page of history |
| `PUT` or `DELETE /v1/rooms/{room}/posts/{number}` | Edits or deletes any post |
| `DELETE /v1/rooms/{room}/posts` | Erases all posts, or with `?author=USER` one author's |
| `DELETE /v1/rooms/{room}` | Erases the posts, removes the members, and drops the room's own limits |
| `DELETE /v1/users/{user}` | Removes the user from its rooms, disconnects it, and erases its read marks and all its posts |
| `GET` or `PUT /v1/rooms/{room}/retention` | Tells or sets the room's own `seconds` and `bytes` |
| `POST /v1/rooms/{room}/signals` | Sends a signal |
| `GET /v1/rooms/{room}/members` | Lists a page of members, and with `?online=true` which of them are connected |
| `PUT` or `DELETE /v1/rooms/{room}/members/{user}` | Adds or removes a member, without asking `mayJoin`. With `?history=all`, a new member may read the earlier posts |
| `GET /v1/rooms/{room}/reads`, `PUT /v1/rooms/{room}/reads/{user}` | Lists or raises read marks |
| `GET /v1/users/{user}/conversations` | Lists a page of the user's rooms, each with its last post and unread count |
| `GET` or `DELETE /v1/users/{user}/connections` | Counts or closes the user's connections. Their tokens stay valid |

Whoever has the key can act as any user, so keep this port private. Percent-encode names as UTF-8. A body may take 64 KiB. A node serves up to 1,024 connections, or 256 if it may open under 32,768 files. Half of them may stay open between requests, and a caller gets 429 only if all are busy. While hundreds of others are open, a new one has 200 ms to send its headers. An error's body has a `reason` and a `message`:

| Status | `reason` | What to do |
| --- | --- | --- |
| 400, 404, 405, 413 | `invalid` | Correct the request |
| 401 | `bad_key` | Send the key |
| 404 | `no_such_post` | Do not retry. It was deleted, or has expired |
| 403, 409 | `forbidden`, `too_many_rooms`, `too_many_members`, `not_in_room`, `invalid_position`, `not_durable` | Do not retry |
| 412, 428 | `changed`, `removed` | If the request still holds, send it with the answer's `ETag` as `If-Match` |
| 412 | `too_late` | Do not retry. The room cannot tell whether an earlier try was published |
| 429 | `overloaded` | Retry after `retry_after_ms` |
| 503 | `unavailable` | Retry, preferably on another node |
| 504 | `unconfirmed` | Retry. Only here may the request have taken effect, so give each post a `key` |

A retry with the same `key` is recognised for as long as the room keeps the post. If one may come later than that, as with `--keep-posts 0`, also send `after`.

Once a removal has its 204, no connection of that user gets a later post, and none can post, signal or list the room. While a node has just fallen silent, removals and leaves wait for up to 3 seconds.

**A request that you have given up never lets a removed user back in**, however long a proxy holds it. For that, a `PUT` that would undo a removal gets 428 unless it has an `If-Match`. Send it again with the `ETag` of that answer:

Each 204, 412 and 428 has such a tag, which stands for the last change of that user in that room. A request with `If-Match` gets 412 if it would undo a later change. `"0"` is older than every tag. A user's last 1,000 removals are remembered.

A request without a tag is dropped when its connection closes. It gets 503 or 504 if its first bytes came over half a second ago, and the opposite change may have been made since. A node cannot tell how long a proxy has held a whole request, so a held `DELETE` can undo a later `PUT`, and a held `PUT` the user's own leave. To rule that known issue out, always send `If-Match`, and begin with `"0"`.

### Erasing

An erasure that takes over 10 seconds is answered with 202 and a `job`. Repeat the request with `?job=` and that value until it gets 204, since it erases only while a request waits for it. Ask the same node, as one that does not know the job begins anew. **After the 204, no reader gets any of the posts that were accepted before the first request.**

Stop issuing a user's tokens before you erase it. That reads every post of the cluster, since the API can post for anybody anywhere, and erasures that wait on one node share the reading. If you know the user's rooms, `?author=` is cheaper.

**Within 15 minutes, no data folder holds a text that was edited, deleted or erased.** That counts from when all nodes are in reach, have room, and have caught up. A node that was cut off while others restarted may take an hour more. A node spends at most a twentieth of its time on this, so it takes longer, up to hours, with over about 10 GB of saved state, or of history from before the folder format 11. These copies remain:

### Retention

A room's own limits may be higher or lower than the cluster's, and hold for its earlier posts too. One that you leave out is the cluster's again. Beyond either, the oldest posts are deleted, with the exceptions of any durable topic.

When disks fill up, the largest rooms are refused first, as `overloaded`, and the log of the room's node names them. Erase their posts or lower their limits.

### Hooks

By default, any user may join any room and watch anybody's presence, and only members may list a room. Your backend can change that, check each post, archive posts and send push notifications. See moderation, push and archives.

### Limits

- A user may be in 10,000 rooms. Their names may take 400 KiB in all, since `signed_in` lists them in one message, so 1,600 of the longest fit.
- A user may have 32 connections to each node.
- A node writes the read marks of about 500 users a second for each core, and of half as many who have made none for 30 seconds. Beyond that, marks are confirmed from a log and lists show them, but their notices come only with those writes.
- The kinds `mark-log`, `marks`, `room`, `signals`, `stays`, `stays-clerk` and `user`, and the shared state keys under `members/`, `spare-stays/`, `rooms/` and `left/`, belong to the chat. Change memberships only through `Chat` or the server API.
- Nothing limits the number of rooms, except your hooks. A room's entity stops after about 20 idle minutes.

## Moderation, push and archives

### Checks

**A slow check of a post delays only its author.** Posts are checked side by side, and each author's are published in the order in which they came. A refusal can give a reason of up to 500 characters, which the author gets as `message`.

**A post is checked once for each key.** Its retries share that check, and a refusal is remembered for a minute. It is checked again only if its text or data differ, its check has failed, its room has moved to another node, or over a 32nd of the node's heap is taken by such memories.

If a check fails, its request is refused as `unavailable`, and the client tries again. So nothing passes unchecked. A hook has 30 seconds for a post, and a webhook 10. The other checks have the few seconds of their request.

A post whose check takes over 3 seconds is answered as `unconfirmed`, and appears once it has passed. It does so even if its author has been removed meanwhile. An author may have 2,000 posts waiting in a room, and more are `overloaded`.

### The export

**Your backend gets every post at least once, and in order for each room.** Store posts by room and number, and apply each edit, deletion and erasure. A post comes as it then stands, so one that is deleted or erased by then does not come at all. While it is down or refuses a post, that post is kept, whatever `--keep-posts` says, and `bin/troupe status` names the room. Durable topics have the details. To fill an archive again, run `bin/troupe export room`.

### Push

**For every post, your backend learns at least once which members were offline.** That leaves out the author, and those who joined after the post. It is judged as the post is exported, so one who has come back by then is left out too.

A member is online if its node vouches for one of its connections within a second. So the users of a node that has just died count as offline. A connection that has broken unnoticed counts for up to a minute.

- It is part of the export. If either fails, both are repeated, and one that you turn on later begins with all posts that are kept. Use a post's `time` to skip old ones.
- For up to a minute after a node's death, a room's list of members may not be `complete`. The members on it are told of at once, and any others afterwards. If over a 64th of a node's heap waits for that, those rooms' export waits too.
- Each batch reads the presence of its rooms' members, and the record of each who is offline. Rooms of over 10,000 members are left out.
- To ask at any time, use `GET /v1/users/{user}/connections`, or `GET /v1/rooms/{room}/members?online=true`.

### Webhooks

A request takes no further item once it has 256K characters. A node has up to 1,024 checks open, and refuses more as `unavailable`.

### Hooks

Compile against the release's `lib` folder, name the class in its jar's `META-INF/services/dev.troupe.tidewire.chat.Hooks`, and start every node with `--hooks rules.jar`. Many processes call it at once.

A hook that returns a future must not block. `mayPost` may, since it gets a process of its own, and `checkPost` is asked after it. `maySignal` runs in its user's session.

`exporter()` gets posts in batches, with their times and revisions, and `onPublished` one at a time. With `--keep-posts 0` there is no export or push: `onPublished` then runs in the room, and misses the last posts of one that dies.

## Tidewire's protocol

### Coming back

A client keeps a position for each room, and one opaque `cursor`, which says of which leaves it has been told. Store them together.

1. Keep each room's last `position` from any notice, but not from `accepted`. Keep it even if `signed_in` omits the room.
2. At `left`, drop the room's position, or replace it with `rejoined`.
3. Keep the last `cursor` of a `signed_in`, `left` or `stays_forgotten`. If one of those has none, keep the one that you have.
4. After a close, connect to any node, and send `positions` and `cursor` in the `sign_in`. If that exceeds 64 KiB, split the positions over several `sign_in` messages, with `"more":true` in all but the last.
5. Make your watches and listens, and `watch_reads`, again. Memberships belong to the user, and last.

A client with neither `positions` nor `cursor` is new, and every room begins now. Any other gets each of its user's *stays* in a room that it has missed, from the join or its position through the leave, and then `left`. That includes a stay that began and ended while it was away. If the user had joined again by the `signed_in`, that `left` comes only if the client has a position before the join.

| If | The client gets |
| --- | --- |
| Posts of a stay have expired, or its room was out of reach at the leave | A lost `gap` in their place |
| Others removed the user before this sign-in | A lost `gap` in place of the posts that it lacks |
| It has missed more than the user's last 1,000 leaves and removals, or the cluster was restored from a backup | A lost `gap` in each room where a forgotten stay may have had posts, a `left` for each of its rooms that the user is not in, and then `stays_forgotten`, which stands for the rooms that cannot be named |

### Clients without a cursor

A client that sends no `cursor` is told of ended stays only in the rooms of its `positions`, unless it sends `left`. That is a second map, to which it moves a room's position at `left`. It keeps the latest 1,000 entries, drops a room when a new position arrives, and sends the map even when it is empty.

Such a client gets each stay that has posts beyond both maps, in the last 600 rooms that the user has left. So it once gets the stays from before it began. If it may have missed more, each room that is in neither map begins with a lost `gap`. It is given a cursor as soon as one can say what it is owed, and may then drop the second map.

### Posting once

**Give each post a unique `key`, and as `after` your position in the room before its first try.** Send it again with both after `unconfirmed`, `overloaded`, `unavailable` or a close, however much later. The room then publishes it once, or refuses it as `too_late` if it no longer has every key since that position.

After `too_late`, look for the key among the posts that you have read since. If it is there, the post was published. If it is not, and no lost `gap`, `left` or empty `deleted` came between, send it again with your present position. Otherwise nobody can tell.

Without `after`, a retry is recognised for as long as the room keeps the first post, and at least if it is sent within the `keys_ms` of `signed_in`. That is a minute, or 20 seconds if posts are only in memory, and allows for as long again on the way. One that arrives within a minute of the first try is recognised in either case, or within 55 seconds if memory is short. Such a post is refused as `overloaded` unless the client has answered a WebSocket ping that is younger than `keys_ms`. It also makes the room read its older keys.

### Edits and deletions

A client that catches up gets each post as it now stands, even if it was edited after the user's leave, or gets its earlier text and then the notice. An empty `deleted` holds the place of a deleted post, of an edit that a later one has replaced, and of an edit of a post that the user may not read. A client that ignores these notices still gets every post that stands, once and in order.

### Conversations

**Every post has a `time`, in milliseconds since 1970, that never goes back within its room.** It is by most of the nodes' clocks, so the times of two rooms can be compared to within a round trip. A post from a data folder of format 9 or earlier shows when it was written to disk. A `number` is no time and no count: it rises with each post of a room, and may leap.

**A list of conversations has every post and every mark that was confirmed before it was asked for.** The room with the latest post comes first. Ask for the next page with `next` as `after`. A room that gets a post between two pages moves to the front, so take that from its `post`.

### Requests

`overloaded` comes with `retry_after_ms`, which is between 20 and 30,000. Wait that long before you retry. A `forbidden` post may have the reason for that as `message`. A member may post while it catches up, and gets `unavailable` if the room is out of reach or has given it no position yet. A `post` or `edit` with an unknown field is `invalid`.

### Notices

| `type` | Fields | Meaning |
| --- | --- | --- |
| `signed_in` | `user`, `node`, `rooms`, `time`, `keys_ms`, `durable`; optionally `cursor` | The user is in these rooms, and none is live yet. `time` is in milliseconds since 1970, and `durable` says whether posts are on disk |
| `presence` | `user`, `sessions` | The user has this many connections. While a crowd signs in, as after a node's death, a new one counts up to 20 seconds late |

### Limits

- Unfinished sign-ins share a budget of the node, in which the first 8 KiB of a connection do not count. Those that have shown a good token have a 32nd of the heap, and the others another. Past that, the user who holds the most loses its oldest, with 1013 or a reset.
- A connection may send 50 frames a second (`--frames-per-second`), with bursts of four times that. Each KiB counts as one more frame. `watch`, `unwatch` and `unlisten` count too, but never get `too_fast`.
- A message may be nested 500 deep, and a number may have 1,000 digits.
- A connection may watch 1,000 users, and listen to 32 rooms. Further watches are ignored, and further listens are refused with `too_many_rooms`. Only members may send or listen to signals.

## Architecture

`spring` and `protobuf` are integrations, and `testkit` and `simulator` are for users' tests. `tidewire-client` is the chat's Java client. `tidewire-demo` and `tidewire-bench` hold the demo and the benchmark, so the server ships no test code. `verify` holds the fault tests. The layers above `process` reach it through the interfaces in `process.spi`.

### The path of a post

1. Ada's `chat.Session` submits the post by the room's name. `names.route.Route` may have the holder cached. If not, it *entrusts* the post to the node that A's relay is attached to. Only if that returns it are the name's replicas asked.
2. The post is encoded into the stream to B, where it stays until B acknowledges it.
3. A worker on B checks the lease and runs `chat.Room`. The room's `OwnedTopic` numbers the post, and `log` writes it to a quorum of disks. One sync serves the posts of all rooms.
4. The topic sends a receipt to Ada, and one frame to each subscribing node.
5. On C, the topic's `Relay` passes the frame to Bob's sessions. Each session's `Reader` checks that it is the next post, and it goes to the WebSocket.

If B dies, Ada's open post ends as unconfirmed. Meanwhile the replicas send each survivor its share of B's names. When B's leases expire, the room's next owner claims it and opens its log, which fences B off. The relays then attach again, and the sessions fetch what they missed. They are suspended only if that takes long.

### A replica's store

One thread takes each commit: it checks the promise in `log.store.HeadTable`, and adds the commit to the journal and to its shard's changes in memory. It writes nothing else. Four other threads, one for each *stripe* of the shards, later *seal* those changes, a shard at a time and within about a minute: each name's payloads are appended to a *volume* file, and RocksDB gets its head and a short outline of offsets and keys. The journal then drops them. The stripes also serve history, merges and repairs, and three more threads read records. All of these see only what is synced.

### The path of a join

Ada's client joins `lobby`. One record, `stays.Stays`, decides her rooms, and each change raises its version.

1. Her session asks the hooks, reads the room's head, and sends the change to her `membership.Clerk`. There are 64 of these entities, and each writes the records of its share of the users.
2. The clerk fences the record, notes in its own saved state that Ada has unfinished work, and commits the change. It turns back a change that would undo one that its sender has not seen.
3. It enters Ada in the room's list, which is shared state, and tells the nodes that have sessions of hers, through the `lease` package. A leave is answered only when each of those has heard of it or has lost its lease.

A sign-in needs no clerk. Ada's node tells the record's replicas that it holds her. Her forwarder then reads a majority of them, and keeps that copy for her sessions on its node.

### The path of a write

Ada's entity adds `lobby` to a shared set.

1. `Mutator` gives the element a *dot*, an id that no other write will ever have. The result is a *delta*, a small change that is safe to apply twice.
2. `WriteCoordinator` sends the delta to the key's three homes. If one is slow, it asks another node as well.
3. Each replica writes a batch of deltas, syncs that and a mark of how far it has come, and answers. The third answer completes the write.

A remove names the dots that it has observed, so a concurrent add survives it. A node that stood in for a home keeps the delta until all three homes have it. It offers them a hash of what it holds, and they pull what they lack. The same exchange heals partitions and fills empty disks.

Each package's `package-info.java` says what it is for. The journal gives the reasons for each design, and its edge cases.

### Glossary

| Term | In the API or the logs | Defined in |
| --- | --- | --- |
| Link, monitor, signal | `Exit`, `Down` | Processes |
| Entity, kind | Kept process, `Kept`, `KeepAlive` | Entities and names |
| Lease, quorum, fencing token | Hold, majority | Leases and fencing |
| Shard, replica group, replica | Group, seat | Shards and replicas |
| View, voter, stream, horizon | | How a cluster works |
| CRDT, home, hinted handoff, anti-entropy | Stand-in, hint, repair | Shared state |
| Position, epoch, forwarder | `Position`, `Feed` | Topics |

These further terms appear in the code:

| Term | Meaning |
| --- | --- |
| Cut, heal | A network partition, and its end |
| Incarnation, start | One run of a node. Every pid carries it, so no pid is ever reused |
| Activation | One run of an entity |
| Ballot, head | One attempt to open a name's log, as in Paxos, and the log's latest committed state |
| Fence | A tombstone that drops late writes from an entity's earlier runs |
| Lane | One of a stream's channels. Replay gives way to live messages, and anti-entropy keeps pace with them |
| Relay | A node's single subscription to a topic, which all its subscribers share |

## Changelog

### Upgrading a cluster, to 0.1.0

The wire version is 9, so old and new nodes refuse each other. **Stop all nodes, back up their data folders, upgrade them, and start them again.** It is the last upgrade that needs a stop.

The data folder's format is 11. To go back once the log says `The data folder now has format 11`, restore a backup.

| Change | What to do |
| --- | --- |
| A silent node's data is copied elsewhere after 45 seconds, although it stays a member for 60 | If restarts take longer, raise `repair-after-s` by 15 |
| Messages from before the upgrade are copied once, and again when one of them is erased or expires | Leave as much room free as `logs/` takes, until they have expired. Without it the log warns, and their texts stay in the files |
| A shard with a loss on record starts no saved entity or durable topic, and refuses agreed reads. That includes a loss from before the upgrade, and is usual after a restore | If `status` says `MAY BE LOST`, run `bin/troupe accept-loss`. Add that to your scripts for restores, and alert on `troupe_shards_stopped` |
| Messages that an exporter has not taken are kept beyond their limits | Alert on `troupe_exports_stuck`, since they can fill the disk |
| One durable topic takes at most three quarters of `log-disk-mb` | Raise it if a single topic needs more |
| The chart needs three zones, and pods that know theirs | Run Kubernetes 1.35, or have the pod label `topology.kubernetes.io/zone` set. For fewer zones, set `zones` |

### Upgrading your code, to 0.1.0

| Change | What to do |
| --- | --- |
| A `set` that would keep fields of another version is refused while no home answers, or a home and two more nodes are away | Retry it, and name removed fields in `@RemovedFields` |
| A save or a durable message waits for as long as its replicas keep answering, and no longer ends its entity after 5 seconds | Give requests their own timeouts |
| While a dead node is replaced, `Group.seats()` has only those that vote. `Group` and `Roster` have one more component | Use `places()` for all that may have its data, and add `_` to record patterns |
| So that all bounds together fit into the heap, topics' keys may take an eighth of it and no longer a fifth. Older keys and subscriptions to state may each take a 16th and no longer an eighth | Give a node 1 GiB of heap for every 15,000 durable requests with keys a second |
| On a heap of over 1 GiB, the streams to other nodes may hold a 16th of it and no longer a quarter, but at least 256 MiB | Send bursts of large messages with `offer`, or give the JVM more heap |
| `Event.Published` has the components `timeMillis` and `revision`, which count for `equals`. `TopicKind` and `Subscribable` have new methods | Add `_, _` to record patterns, compare positions and messages, and extend your implementations |
| The chat's `Request`, `Notice` and `Notice.Refusal` have new members, and `Request.ListMembers` and `Notice.Members` new components | Extend your switches, and add `_` to record patterns |
| There are new methods: `Context.setUrgent`, `Saved.saveAside`, `Persistence.recordStore`, and `Node`'s `acceptLoss`, `recordStore` and `reportWaitingFor` | Add them to your own implementations |
| A durable topic takes a key for a retry as long as it keeps the first message | Use each key for one message only |
| To know that, a topic reads its older keys from disk, and may answer `Overloaded` meanwhile | Pass a position to `submit` or `publish`, or allow 24 bytes of heap for each stored key of the topics in use |
| `Ticket` and `Request.Say` have the component `after`, and `Notice.Refusal` has `TOO_LATE`. `EntityTopic` and `Topic` have new methods | Add `_` to record patterns, and extend your switches and implementations |
| The chat's `Notice.SignedIn`, `Left` and `Rejoined` have the component `cursor`, `Notice.StaysForgotten` is new, and `Client.since` is gone | In your own `Client`, keep the cursor of each `Notice.WithCursor`, and return it from `cursor()` |
| If a restore has lost the epoch of `joinedAt`, `history` fails with `HistoryWithheldException` where older epochs begin | Catch it, and show that messages may be missing |
| `History` and `Notice.History` have the component `lost`, and `History` also has `expired` | Add `_` to record patterns |
| A limit that is left at `Durability.DEFAULT` does not lower a larger one from before. The record has two more components | State it with `withAge` or `withBytes`. Add `_` to record patterns |
| An entity's own end is signalled, and `stopAndReply` answers, only once three disks have it. Otherwise watchers get `NAME_LOST` | Expect a second run after any reason but `NORMAL`. In a cluster of three, such a call fails while one node is down, so add a node or reply before `stop` |
| An entity that stops while its node closes gets `SHUTDOWN`, and runs again | Use `Kept.stop()`, or save that its work is done |
| A process whose last messages by name are dropped ends with `SENDS_DROPPED`, not `NORMAL` | Trap exits where a linked process may ignore that |
| A name or an entity refuses a message that is itself a collection, an `Optional` or a generic record. If a call to one has nothing but its pid as the request, it fails at such a reply | Put it into a record without type parameters |
| A Kotlin value that format 7 or earlier stored, and that was not written since, is unreadable until its class declares what it had then | Add `@StoredByFormat7`, and list any value classes, as in `@StoredByFormat7("timeout: kotlin.time.Duration")` |
| A sorted collection or an `IdentityHashMap` within a Kotlin class is refused | Copy it with `toMap()`, `toSet()` or `toList()` |

### Upgrading the chat, to 0.1.0

At the first start the chat converts its memberships, from every earlier format. **That needs all nodes**, and until it has ended the chat serves no clients. `bin/troupe status` names any node that it waits for. It goes on after a restart, and then deletes the keys `rooms/USER` and `left/USER`. Lists of members are `complete` again after one more pass.

`3cbd999b` and earlier kept nothing of a stay that ended by a removal. A client that was away since then gets a lost `gap` wherever one may be missing. For a room of which neither side knows anything, it gets only `stays_forgotten`.

| Change | What to do |
| --- | --- |
| A post with a `key` and no `after` makes its room read its older keys | Send `after`, as the new JavaScript client does. Upgrade the servers before the clients |
| With `--keep-posts 0`, the JavaScript client fails a post with `too_late` if its room was lost while it was unconfirmed | Ask the user before you post it again |
| A `PUT` of a member gets 428 if it would undo a removal. Leaves whose posts had expired before the upgrade count as removals | Send it again with that answer's `ETag` as `If-Match` |
| The server API answers 400 to a repeated query parameter, and to a `DELETE` with a body, parameter or condition that it would ignore | Leave those out |
| `Backend.setMember` gives a `Version`, and fails with `ChangedException` where it would undo a removal | Repeat it with `setMemberIfUnchanged` |
| `Chat.roomsOf` returns a future of each room with its position at the join, and `Chat.user` the entity that writes the records of many users | Drop the `read()`. To follow a user's rooms, open a session |
| Authors may edit and delete their posts. An exporter and a `Client` then get events with a `revision` | Apply or skip those, or forbid it with `mayEdit` and `mayDelete`. A webhook's export gets `edited`, `deleted` and `erased` |
| `mayPost` runs outside the room, also for several posts of one room at once. If it throws or takes 30 seconds, the post is refused as `unavailable` and the room goes on | Guard what it keeps for a room. For a quick check that must run in the room's order, use `checkPost` |
| The chat declares the kinds `marks`, `stays` and `stays-clerk` | Rename your own kinds of those names before you upgrade |
| `Chat.preload` refuses a bad name and a user's 10,001st room, and takes about 2,000 rooms of one user at a time | Call `retrying` on each as you make it |
| `since` is ignored, so a client without a cursor once gets the stays that ended before it began | Keep the `cursor` |
| Leaving out `--keep-posts` does not lower it to an hour | Give `--keep-posts 3600` |
| With posts on disk, `onPublished` runs outside the room and may see a post again. Unless the hooks have had an exporter, it first gets all posts that are still kept | Make it ignore a position that it has seen, before you upgrade |

### Upgrading a cluster, to `b09d7e51`

The wire version is 8, so old and new nodes refuse each other. **Stop all nodes, back up their data folders, upgrade them, and start them again.**

The data folder's format is 8, and folders from the last release open as they are. To go back once the log says `The data folder now has format 8`, restore a backup.

| Change | What to do |
| --- | --- |
| Four of five nodes do not resume by themselves after a power cut | Start the fifth, replace it, or run `bin/troupe down` for it |
| Three nodes that are left of five need all three for saves, durable messages and starts of saved entities | Add a node before you restart one. To stay small, add one and drain one |
| `status` exits with 3 while three nodes are left of five or more, if saved state or durable topics are in use | Add a node |
| A node that was removed for its silence keeps its longer retention in force | Drain nodes that you retire, or declare them `down` |
| A cluster that has shrunk below five before the upgrade still takes messages on two disks | Bring it back to five nodes |
| A drain fails if one of the three nodes that were to stay is lost | Add a node, and drain again |
| A save of `keepWithNotes` throws among fewer than three nodes | Add nodes, or set `unsafe-single-copy` |
| A durable kind that no node declares keeps its messages | To delete them, declare it with a short age |
| A durable message with a key stays 135 seconds, whatever `withAge` and `withBytes` say | Allow disk for that |
| Keyed requests are `Overloaded` when keys fill a fifth of the heap, or one topic has a million | Allow 400 bytes of heap for each keyed post of the last 135 seconds, or 55 if it is not durable |
| An empty `data` from any source is refused, and so are two different `data` lines | Correct the setting |
| A node whose authority has expired does not start | Replace the authority |
| A node that is out of memory runs no shutdown hooks | Give it an `onFailure` handler if you need them |
| A first Helm revision from an older chart keeps its founding Job | Do not roll back to it |

### Upgrading your code, to `b09d7e51`

| Change | What to do |
| --- | --- |
| `keepSaved`, `save` and `overwrite` refuse mutable values | Use `List.copyOf`, `Set.copyOf` and `Map.copyOf` |
| A value that would not read back equal is refused | Declare a nested `SortedSet` or the like as a `Set`, `List` or `Map`. Let constructors leave a stored value as it is |
| A value whose constructor changes it differently each time is refused | Salt or hash in a factory method |
| A class is refused if it has no `equals` and its codec varies its bytes, as by encrypting | Give it an `equals`, or wrap it in a class that has one |
| A message is unreadable if a pid in it takes other numbers or elements in the other version, also if that pid is never used. A call converts its reply instead | Put what the pid takes into a record. Give an interface among those elements a `@TypeName` with `formerly` when you rename it |
| A Java record's field is unreadable as a Kotlin value class | Give the property a new name |
| A subscriber may be told an equal value again when only its bytes have changed | Compare, if that matters |
| `Update.Page` has the component `epochs` | Add it where you take the record apart |
| The JavaScript client gives up an unconfirmed post when its key runs out, whatever `patienceMs` is | Handle the `RequestError` with `mayTakeEffect` |
| The JavaScript client's snapshot may have `pending` | Store the whole snapshot |
| A stored enum constant that a version lacks makes its read throw and its `set` be refused | Deploy a constant on all nodes before you store it |
| A write is refused if it could mean several items or keys that differ in a field that its version lacks | Name removed fields in `@RemovedFields` |
| A protobuf message is refused if it nests over 300 messages, or has an extension from a file that its own does not import | Flatten it, or move the extension |
| Protobuf enums are stored by full name and number | Write stored values that hold one once more before you rename a constant or change `java_package`. Remove and add such elements and keys again before you read them in pages or subscribe to their entries |
| A Kotlin value class in a property is known by its name | Give it a `@TypeName` with `formerly` when you move it |
| `publish(message, ticket)` may refuse a keyed ticket that is over 5 seconds old | Publish promptly, and check the receipt |
| With saved state, a handler may publish a 32nd of the heap, from 17 to 64 MiB | Go on in another handler, with `continueWith` |
| `receive` in a handler does not write what that has saved or published | Join the save or `whenDurable()` first, if the awaited message depends on it |
| `history` fails at a message that the node cannot decode | Deploy a version that can, or go on before the position in the error |
| An exporter gets no `Gap(UNREADABLE)`; that topic's export waits | Watch for the warning "The export of topic ... waits" |
| The `Down` of a killed process waits up to 3.5 seconds for its sends by name | Wait for the `Down` before you register its names again |
| The starter refuses unknown properties under `troupe.` | Move your own |
| Spring closes the node before beans of the ordinary phase stop | Let a `Lifecycle` bean that uses the node in `stop` depend on it |
| `Node` has the new method `clusterName`. The records `Group`, `Logs` and `Roster` have more components | Add it to your own implementations, and add `_` to record patterns |

### Upgrading the chat, to `b09d7e51`

| Change | What to do |
| --- | --- |
| A client that brings `positions` and `left` gets the posts of rooms that its user joined and left | Send the `time` of your first `signed_in` as `since`, to leave out those from before the client began |
| `live` may come twice, and with `--keep-posts 0` a `left` may have `rejoined` | Accept both |
| A post with a `key` is refused as `overloaded` if its client has answered no ping for a minute, or for 20 seconds with `--keep-posts 0` | Keep reading the socket, also in a client that only posts |
| A change of a member that has waited may get 503 | Send it again if it still holds |
| Sessions need leases from the other nodes' `Chat` | Start `Chat` on every node, and register `Chat.MESSAGES` |
| `mayJoin` may be asked again for one join | Do not count its calls as joins |
| Tokens under a shared secret have their `typ` checked | Use `JWT`, `at+jwt` or none |

### Upgrading a cluster from `54a85b3e`, to `3cbd999b`

The wire version is now 7, so old and new nodes refuse each other. **Stop all nodes, back up their data folders, upgrade them, and start them again.**

The data folder's format is now 7, and folders from the last release open as they are. The old version can still open a folder until the log says `The data folder now has format 7`, which happens as soon as the node has found its cluster. To go back after that, restore a backup.

| Change | What to do |
| --- | --- |
| A node refuses to start without RocksDB's native code, Netty 4.2, or the JDK modules that it needs | Follow the error, even if you use only local processes |
| A setting with quotes, a variable, `~` or a trailing comment is refused. So are a new path with unusual characters, an empty `data` and an empty file | Correct the value, or create the folder first. Without a file, use `Node.builder().environment()` |
| Settings, secrets and PEM files must be UTF-8. A byte order mark and carriage returns are ignored | If your token signer kept those in its secret, remove them |
| TLS files are reloaded when they change | Do not put them in place before they should be used |
| A sick node drains and comes back | Expect `onDrain` tasks that have an undo to run without a stop, or set `rest-when-sick=false` |
| One or two dead nodes are forgotten by themselves | Let scripts that run `down` accept an unknown node. After giving up three, run `accept-loss` |
| An outdated store is renamed `state.stale-TIME`, and its unconfirmed writes are dropped | Leave disk space for a second store, and delete stale ones |
| The warning of lost writes stays. In `status --json`, `rollback` is gone and `staleStore` is new | Clear the warning with `accept-loss`, and update your scripts |
| An entity's `delete`, and its writes of records to shared state, need a quorum as saves do | Restart no node while others are down |

### Upgrading code from `54a85b3e`, to `3cbd999b`

| Change | What to do |
| --- | --- |
| `Colocator` is gone | Use a forwarder, or `moveTo` |
| A process that ends waits 3.5 seconds for its messages by name, instead of 10 | Wait for `sendTracked` before stopping. Give supervised children a longer shutdown time than that |
| `send` by an uncached name no longer waits for room, and `offer` waits for the look-up | Use `offer` with patience |
| A send by a registered name, or a first publish to a group, fails at once if its replicas are unreachable | Retry in `onUndelivered`, or when the call fails |
| Between two runs of an entity, messages wait in the next run's mailbox, and are lost if it cannot start | Monitor the name, since `onUndelivered` does not report this |
| Once an entity is stopping, a new monitor of its name watches the next run, and the names that it registered have no holder | Monitor the pid from `whereIs()` to see this run end |
| A move holds senders back for up to a second at a time | Let a `receive` for a message by name wait a second longer |
| An entity that never catches up is moved after half its stop timeout | Reply to it by pid, and monitor its name |
| A `stop()` in `onIdle` can be cancelled | Free resources in `onStop` |
| Removals from shared state wait for every reachable replica | Give them `retrying(patience)` |
| A shared set or map that holds a moved or unregistered class fails with `WrongTypeException` | Declare the former name, register the class, or `clear` it |
| A counter that overflows throws when it is read, instead of wrapping | Reset it |
| A type with a field that could never be sent, such as `byte[]`, is refused at registration | Remove the field |
| `Receipt.Overloaded` and `Update.Head` have one more component | Add `_` to record patterns |
| `Node`, `Names`, `PubSub`, `TopicKind`, `Subscribable`, `Publisher` and `Feed` have new methods | Add them to your own implementations |

### Upgrading the chat from `54a85b3e`, to `3cbd999b`

| Change | What to do |
| --- | --- |
| Posts are kept on disk for an hour | Allow for more CPU and disk, or give all nodes `--keep-posts 0` from their first start |
| A connection closes with 4001 when its token expires | Send `refresh` before then, or sign in again |
| A token's `aud` is checked | Pass `--audience` if yours is not `tidewire` |
| A numeric `sub` with a fraction or over 64 bits is refused | Sign it as a string. Those users must join their rooms again |
| A `post` with an unknown field is an error | Put the field into `data` |
| Only members may list a room | Return true from `mayList` to keep lists public |
| `mayPost` also sees posts with only `data`, and signals | Check `data` too, or override `maySignal` |
| A connection's first join or leave waits for a pong | Make sure that clients answer WebSocket pings |
| Members are stored under `members/`. The first start fills that in, and no list is `complete` until then | Move your own keys out of `members/` |
| `Chat.roomsOf` only reads | Write with `enroll`, or `addMember` and `removeMember` of `backend()`. Look a room up in the result of `read()` |
| A user's entity runs only for a join or a leave | Drop the argument `beforeAMove` of `new Chat`, and do not start users after `preload` |
| Posts are refused before they reach a session | If you send `Request.Say` yourself, ask `Chat.refusalOfAPost` first |
| `Request` and `Notice` have new cases. `Post`, `Request.Say`, `Notice.Refused` and `Notice.WatchRefused` have one more component | Extend your switches, and add `_` to record patterns |

### Older data folders, to `3cbd999b`

Folders of formats 4 to 6 open as they are. Formats 2 and 3 are converted at the first start, which needs as much disk space again. Keep your record classes unchanged for that start. The old store stays in `state/before-format-7` for you to delete. If the node refuses a folder, it leaves it unchanged:

| The error says | What to do |
| --- | --- |
| `cannot be converted without the classes of its records` | Pass every stored record to `messages(...)` |
| `format 3 was written in two ways`, or `'written-by' must be` | On every node, set `written-by = since-3be63e8f` if `git merge-base --is-ancestor 3be63e8f BUILD` succeeds for the build that last ran. Otherwise set `written-by = before-3be63e8f` |
| `its store cannot be converted` | Free some disk space. If `state` is damaged, move it away on at most two nodes |

Builds of formats 4 to 6 adopted a folder of format 3 without converting it. If no record has been written to it since, `written-by = before-3be63e8f` converts it now.
