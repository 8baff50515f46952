# Checking topics

The checks of topics were written from the API and the model, before the code could be read. They use only the public API.

## What may excuse a gap
A check that allows a gap after any fault passes almost anything, since random faults never stop. So a quarter of the simulator's seeds have only planned events: moves, drains, joins, passivation, crashes in place and
reset connections. There no epoch may end, and nobody may be suspended. On real nodes likewise, a drain excuses nothing.

A later message hides that a subscriber has missed the last one. So some topics are nearly silent, and the load ends with the faults.

## What the planted bugs showed
With 8 seeds each, the first scenario missed four of the model's 19 bugs. It was changed until 20 seeds catch each:

| Missed | Why | Change |
| --- | --- | --- |
| A frame begins an epoch | Any fault excused skipping a retained message, as a failed copy | No copy has failed while the entity that published the message still runs |
| A gap during the copy; leaving before the copy | A log was copied in a millisecond or two | Bursts of several megabytes, and subscribers that return with old positions just after a move |
| An unchecked predecessor | A node must win a name back within seconds of losing it | None. It needs more seeds, and few nodes |

## What was found
- **A silent tail.** A relay gave a page also to later readers whose next message it held. Such a reader believed the page's head, though its forwarder on another node had told it of a newer one, and so stayed live without
  the last messages. It now gets the messages without the head, and fetches again. The model has no such sharing. This was found by reading; 20 random seeds do not find it, so a story in `SubscribingTest` guards it.
- **A race.** The test for overload reads a topic's attachments without the lock, and could see an array whose last cell was not yet filled. Also found by reading.
- **`subscribers()` failed for seconds after any node's death or restart**, since the dead node did not answer. The scenario found that. A node whose stream has ended is now left out.

## What 3,500 seeds found
Seven failed, for three reasons.
- **Late receipts** (four seeds). `submit` was an ordinary send, so a process that filled a congested connection was held back for up to 10 s, and could not read its receipts. It is now refused
  as `Overloaded` just where it would have been held back. Refusing at any congestion would have let one heavy publisher shut out all the others on its node.
- **The check counted a forwarder that it had spawned in the same instant** (two). It now waits until that has heard from its feed.
- **The check demanded names of a cluster that awaited its operator** (one): two of three seats had new disks. A group without a majority of confirmed seats now counts as a fault.

Also found, by reading: a reader's delayed fetches do not count towards its eight, so after a heal their pages could overflow its mailbox. Counting them would let eight unreachable topics block
all others. Instead a reader whose mailbox is half full gets a page without its messages, and fetches again.

One guess was wrong: that a reset connection during a move would begin a new epoch. A stream outlives its connections, and a story now shows that.

## What 20,000 seeds found
Four more failed (at c1f3cc9). Two were the system's fault.
- **A drain that never ended** (4015068). A topic moves only when every seat has granted its name. One seat had left the group, the name was won, and the seat came back within 3 s. Only new seats were asked for their
  grants, so this one never was. Any name won in such a moment also had one grant too few to outlast two crashes (`LockStoriesTest`).
- **Two deaths in a row** (4002099). The owner's node was paused, and 2.4 s later the forwarder's node died, just before it would have said so. The reader was suspended 3 s after that. We first called the check wrong, and gave
  each link of the chain its own 5 s. A model review refused that, since it narrowed the promise. The reader now uses `Cluster.onOverdue`, as the chat does (`TwoFaultsInARowTest`), and the check is as it was.
  It also demands the suspension within 5 s of the forwarder's own loss, which it had not.
- **A feed that nobody watched** (4017006). The simulated reader went live on messages from a forwarder that it had given up, and that one then died unmonitored. The reader now monitors every forwarder that it listens to,
  and `docs/topics.md` tells applications so.
- **A race in the check** (3000023). It compared heads while a message without a receipt was on its way.
