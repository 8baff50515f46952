# Topics

## The problem
"Once, in order, or a gap" existed only in Tidewire's chat. Each member attached to its room by itself, with a call and two monitors. So a room of 400,000
overflowed at its first restart and never came back, and a partition of 30 s cost 900,000 deliveries that were signalled but gone. Moving a user without a gap took five classes.

The protocol had been modelled before we began. The model's main lesson was that the last reader must hold the position: a partition restarts half of all users, and
whatever they hold is lost with them. This entry is about the choices that the model left open.

## One way to fall behind
A subscriber's mailbox can be full, a node's connection congested, a relay's queue long, a stream ended, a forwarder dead. Each could have a bound and an error of its own.
But readers already repair any hole by fetching. So in all five cases the sender now leaves the frames out, and later says where the head is. Nothing is queued for a slow receiver
except the log itself, and no mailbox overflows for a topic's sake.

## Where a relay runs
| option | why not |
| --- | --- |
| A process for each relay | A node has 60,000 relays, most with one or two subscribers. Each post would take one more turn, and each relay a mailbox. |
| On a protocol's thread, like names and state | All posts of a node would pass through one thread, and local ones would be handed over twice. |
| An object with a lock | The network's thread would wait for a fan-out to 85,000, and an owner and its local relay call each other in both directions. |
| **Steps that run one at a time, on whoever finds the relay idle** | Chosen (`Serial`). A small topic's post goes from the room's turn straight into its subscribers' mailboxes. A large one's goes on in slices, on the workers. |

These were weighed and not built. The runtime's own fan-out fills all mailboxes at once and wakes their processes in the background. We did not use that, because then nothing
shows that a room is too busy: receipts stay quick while the mailboxes grow. With slices the frames queue at the relay, which tells the owner, who refuses publishers.

Decoding and the subscriber's `toMessage` are an application's code, and must not run on the network's thread. The mailbox gets a message that the first receiver makes, and the others share.

## The log
A node publishes up to 141,000 messages a second, and keeps each for seconds. As objects they would all be copied by the collector, at least once. So the bytes that were encoded for the wire
go into rings outside the heap, and a topic has one `long[]` with a row for each message.

- **Three rings, by the topic's weight.** With one ring, a heavy room evicts everybody's history. A ring for each topic wastes memory, since the average room retains four messages. Fixed
  shares waste it too. Here the largest ring gives up its oldest segment.
- **Eviction tells nobody.** A row is checked when it is read. Our first design let a topic keep older messages after a newer one had gone, which happens when it turns heavy. One old row
  would then have pinned a whole minute of rows, 270 MB at full rate. Now the floor rises to the newest message that has gone.
- **A key is 64 bits of hash**, under a secret that belongs to the epoch. Comparing real keys would make a new owner wait for the copy before it could serve.

## Nothing from before the join
A client can invent an epoch, get a `Gap`, and be sent the minute before it joined. The model's answer was to store the time of the join, and it left clock skew as a leak. We store the topic's
*position* at the join instead. In the same epoch that is exact. Any other epoch must have begun later, since an epoch that has ended never returns. The price is that a join needs the room to be within reach.

The position must be the owner's, and not the relay's last: a paused relay can be seconds behind. It is a fetch after a position that no topic has, so 400,000 joins share a few round trips.

## Numbers that rise
Tidewire's clients were promised message numbers that rise after a gap. Putting the time into the epoch's high bits would have left 22 random ones, and rooms that start in the same millisecond would
have shared epochs. So epochs stay random, and a kind may ask for offsets that begin at the time of day.
