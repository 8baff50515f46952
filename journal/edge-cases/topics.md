# Edge cases: topics

The manual gives the rules. These are the thresholds and rare cases behind them, as they stood at `9cbbb447`.

## Retention
The owner's node retains messages for 60 s, within 128 MiB for all its topics (`retention-s` and `retention-mb`). They lie outside the heap, and a node does not start
unless `-XX:MaxDirectMemorySize` leaves room for them. Heavy topics lose their messages first, and cannot take the last third of the memory from light ones. One topic retains about 400,000
messages at most. A message may take 16 MiB, and one of over a quarter of the budget is delivered but not retained.

**This log is on one node,** and a message that was accepted in the last moments before that node was lost may have reached only some subscribers.
The others get a `Gap`. What must last belongs in a durable topic. That page also covers `history`.

## An entity with a topic
An *entity* is a kept process. Each entity of a kind can have a topic to which only it publishes. Others ask it to.
```java
EntityTopics<Say, Said> rooms = node.entityTopics("room", Said.class, Room::new, KeepAliveOptions.DEFAULT);
The ticket tells the topic where the receipt goes. A process can have the receipt as a message instead of a future. Either way a request needs no pid and no timer of its own.
An entity can also publish unasked, with `topic.publish(message)`.

Subscribing does not start the entity. The topic belongs to the hold on the entity's name, which lasts until nobody has subscribed or published for as long as messages are retained.

| receipt | means |
| --- | --- |
| `Accepted` | It has this position. |
| `Rejected` | The entity said no, or the owner of a plain topic cannot read the message. Fields that it does not know are passed on. |
| `Overloaded` | This request published nothing; wait `retryAfterMillis`. The topic is too busy for its readers, its node has 16,384 open, its sender has filled a congested connection to the owner, the entity is 2,000 messages behind, or most subscribing nodes cannot keep up. |
| `Unconfirmed` | No answer came within 3 s. Try again with the same key. |

**A retry with the same `Key` is published once**, for as long as the first is retained, and for 15 s even if that is evicted for want of room. That holds across a move, even one that fails to copy the message. A topic keeps at least its newest 393,216 keys for this, and a node at least those of its last million messages for each GiB of heap. It is `Accepted` even if the entity would now reject it. A new epoch has forgotten the keys. So each message carries its key, and a
receiver that must not see a repeat remembers the recent ones.

## Overload
Ask `node.admission()` where requests enter a node, before they are sent to any process.
The node's door and each busy topic follow one rule. A probe goes where admitted work goes. All is admitted until probes have been late for a quarter of a second, or for 8,192 requests.
Then only so many requests are admitted for each probe as keep its wait at the target. That ends after a second without a refusal.
A probe is late only if a crowd of requests has been admitted behind it, or after half a second. So a trickle is not refused because a recovery keeps it waiting.

| | the probe waits for | late; crowd; target | it does not wait for |
| --- | --- | --- | --- |
| the door | the node's workers, and a round trip to the quickest other node | 40 ms; 1,024 requests; 15 ms | a process that blocks or is behind by itself |
| a topic | its frames to reach the subscribing nodes, and the readers' turns there | 15 ms; 2,048 deliveries on a node, or 512 requests; 5 ms | a slow reader, a node with few of its subscribers, or a minority that stands still |

So a busy topic yields before its node refuses all alike. It may always bring a node 1,024 deliveries for each probe, or 256 messages. A refusal says how long to stay away: from 20 ms to 30 s,
and about as long as the overload has lasted. Given a number that is the same for each attempt, the door lets new requests go before those that it has refused, so retries cannot keep up an overload. That takes 8 MiB while it sheds. A node that hears from no other node sheds too, until its streams end. The benchmark has the figures.

## How long a live subscriber may be behind
**A live subscriber that may have lacked a message for 2 s is `Suspended`.** One clock runs for all causes: a move, frames that a congested link or a full forwarder has left out, a look-up, and the fetch that follows.
An owner says so when it begins to leave frames out, and the next head says how long that has lasted. The rest of the promised 5 s is for the queues on the way, which admission keeps short and which no clock spans.
A subscriber whose own mailbox is half full is not waiting for anything, and is not suspended for that.

## Forwarders and readers
In a chat, a user's process subscribes and passes each post to that user's sessions. The user may crash, or be restarted on the other side of a cut, so it must not be the one that holds
the position. It takes a *feed*, which is not checked, and keeps nothing.
Each session has a `Reader`, which holds its positions in all rooms and fetches straight from them.
If the set of topics changes, as a user's rooms do, the forwarder keeps a `Feeds`. It passes each new set to `Feeds.follow` and on to its readers, which pass it to `Reader.follow`.
The set gives each topic's position at the join, and nothing before that is read. For a new reader the forwarder calls `repeatHeads()`.

**A forwarder that only passes messages on should lend its readers**, with `Feeds.lend` or `Feed.lend`. The topic then sends in its place, and it takes no turn for a message.
It still gets all other updates, and it gets the messages while it has other mail or a reader has much. So readers see all that it sends, and its death, in the same order as before.
A loan counts only for up to 24 readers, all on the forwarder's node. A lent reader whose behaviour is a `Sink` gets most messages through `onPublished`, which is cheaper than `onMessage`.

A topic never overflows a forwarder, but a forwarder that catches up can overflow a reader whose mailbox is smaller than its own. It must pace such a reader, as Tidewire's
`Audience` does.
A message crosses to a reader on another node once for each forwarder. So while `Cluster.isCongested` is true of that node, send an `Update.Head` in place of the messages, and the reader fetches them.

A reader monitors its forwarder, and when that is lost it calls `suspendAll` and finds the next one. To keep quiet about a short absence, it calls `awaitForwarder` instead, and `suspendBehind` a second or two later.
If the forwarder runs on another node, the reader also suspends when `Cluster.onOverdue` names that node. Otherwise two cuts in a row could keep it waiting for 6 s.
A lost forwarder may only have been cut off, and go on sending. The reader must then ignore it or monitor it again, or it is live through a feed whose end nobody tells.

## Who subscribes
`topic.subscribers(limit)` asks the subscribing nodes. **The list is whole, or says that it may not be.** It fails while one of those nodes does not answer. If the owner has lost that node too, it is given up after 10 s,
in which its kept processes are restarted elsewhere, or at once if it was drained. A list is not `complete` while any member of the cluster is out of reach, and for 10 s after.
Nor is it after a restart of the whole cluster, until the kept processes run again, nor while any kept process has been starting for over half a second,
nor while one is down because no node hosts its kind, until that is retired, nor if a named subscriber that moved or crashed in the last 6 s is found nowhere. For 2 s it is counted all the same.
One that moves during a survey is counted once. If a node has more subscribers than the limit, such a move makes the list not `complete` instead.
Equal requests of one node share a survey that begins after them, for which they wait 0.25 s at most. A list also fails if a node has 32 MiB of answers waiting for congested connections.
A process that must load something before it knows its topics says so with `kind.expect(pid)`.
For 70 s after a topic has got a new owner, all nodes in reach are asked, since some may not have found it yet. At any time, so is a node that has been looking for some topic's owner for half a second.

## How it works
Each node has one *relay* for each topic that its processes use. The relay attaches to the owner and gets one frame for each message, which it hands to 256 subscribers at a time, so that small
topics get their turn in between. Those that are idle take it in one pass, 32 to a task. Nobody queues for anybody: whoever cannot keep up is left out and later told the head, and a reader that sees anything but its next offset fetches pages until it has
caught up. A relay has one fetch open for all its readers, in turn for the oldest position, for the newest, and for whoever has waited longest. A page holds up to 1,024 messages or 512 KiB, and less for a `Reader` while slow ones hold many, until it has proved quick.
Large pages stand in line for their connection, and get a share of it however busy it is. A large frame or page also waits while its node has queued three quarters of what it may for all peers.

After a fault the relay recovers, and its subscribers only hear of it. It tries the node that it was cut off from as soon as that is back, and otherwise looks the name up. If the epoch has ended, the owner's head says which one, so a reader
takes its `Gap` from that and fetches only if something has been published since. `Suspended` is sent as a signal, and all the rest as recovery, which gives way to live messages. Replay travels on a stream's bulk lane.
The journal has the figures.

A former owner names its heir for 70 s, and a relay follows those names beside its search. So it keeps up with a topic that moves faster than a search takes.

When a name is won, its lock says who held it last. The new owner asks that node for the epoch and the keys, serves at once, and copies the messages newest first, on the bulk lane.
They keep their age, and those of the last 10 s are evicted by it, to within about 2 s, among the new owner's own. If that node is short of memory it leaves out the oldest, rather than take the last 10 s from its other topics. A reader whose next message has yet to be copied waits, and holds up nobody. If it is not certain who held the
name last, or that node does not answer, it begins a new epoch. The journal says why it is built this way.

## Publishing

- `publish` does not wait, and all that is published during one write shares the next. The receipt and the message leave once it is on disk.
- Until then the position that `publish` returns is only a proposal. Act on it in the callback of `whenDurable()`.
- **With a saved state, a handler is atomic**: what it saves and publishes is written together when it returns, and not at all if it throws. A handler that saves waits for the disk, as ever. Without a saved state, a later throw does not take a message back.
- A move or a stop waits for the messages on their way to disk. An entity that publishes unasked is held back while that is over 32 MiB.
- **A retry with the same `Key` is published once** for a minute, as in any topic, and not for as long as the message is on disk. A new owner knows the keys of the last minute before the newest message, however long the topic had no owner.

## Exporting

**The exporter gets every message of the kind at least once**, in order for each topic. Call `export` on every node that declares the kind. Each node passes on the topics that it owns, one batch of about 4 MiB at most at a time.

- It may block, and holds up no publisher. If it throws, it gets the messages again, after a pause that grows to 13 s.
- Each topic stores how far it has been exported, within a second. So after a move or a fault the last messages come again, perhaps on two nodes at once. Store them by topic and position.
- A topic that nobody uses is found by a round of all shards, which takes a minute, and a second more for each 1,000 topics.
- Retention does not wait for it. It gets a `Gap` for messages that were deleted first.
