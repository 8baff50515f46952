# The successor's mailbox

**The problem.** A message by name waited on its sender's node for as long as its entity was between two activations: a stop hook, a backoff, the last work of a move.
That could be minutes, so a sender's end could not wait for it, and there came last sends, reprieves, places kept for stragglers and couriers. 43 of the 88 bugs of `names` were in those.

**The rule.** Once an activation takes no more mail, a look-up gets the pid of the next one. It exists, takes messages, calls and monitors, and does not run yet (`Successor`). In a move it is on the heir (`EntityHandoff`).
From there on a message is one by pid: it is handled, or its pid dies and says so. Nothing is forwarded.

## Proving that nobody came in between

Mail in a successor must not be handled after another activation has run, or after a confirmed stop. So the heir must know that its hold follows the old one directly.

| Option | |
| --- | --- |
| The heir takes the old node's grants over | A late claim could take a later hold's grants, and make two holders. It needs a number for each hold at every replica. Not built. |
| The replicas reserve the name, and the heir wins only with reserved seats | This was the first plan, with two new verbs. On paper it is wrong across two changes of seats: a node with the old view wins the two seats whose reservations have just run out, and the heir then finds a majority of the newest group still reserved. |
| **The replicas reserve the name, and the old holder's signature names the heir** | Signatures already told a topic who held its name last, and their proof across changes of seats was in the model. One more field does it. The reservation is then only there so that the heir wins, and no safety rests on it. |

`names.pml` has it as `-DHAND_OVER`. With changes of seats and a restart, no state has two holders (9.6 million states, 49 s, run once), and with changes of seats no heir is misled (4.3 million states, 20 s, in every build).

Two things came out of reading, and not out of the model:
- A claim that is refused is withdrawn, which would undo the reservation. So the heir is told only when a majority has answered the release.
- A stop of a name that nobody holds wins it and then withdraws, to leave no trace. That would have left the proof standing, so it now drops a signature that names an heir.

## When there is a successor

Mail in a successor is lost with either node of the move, while mail at its sender is not. And nearly every activation ends within microseconds of its commit.
So a successor is made only for a sender that has waited 50 ms, and says that it still does. A quick move costs what it did, and has neither a reservation nor any state for this.
A slow one costs three more round trips for its first sender, and one for the release.

The two nodes each keep one question open with the other. That gives both the end of their stream for nothing, and needs no message to cancel and no table of hand-overs.

## Heirs that drain or close

An heir that drains takes no new successor, and its drain waits for those that it has, runs them and moves them on. One that closes runs them too, and closes them in turn.
A node that closes picks an heir for each entity that has waiting senders. A move or a stop during a backoff starts the successor at once, since its mail is work to finish.

## What it costs

- An entity has two mailboxes for a while, so offers can put twice the high mark in front of it.
- An heir that is over a lease late with its claim loses its successor's mail, with a signal, even if nobody else has come.
- A stop hook after a crash had no deadline, and its senders' messages expired. They no longer do, so that hook is killed after the stop timeout.

## Heavy senders

The mailbox is overdrawn until the start, by 128 MiB at most, and a long stop hook gives one sender time to pass that.

| Option | |
| --- | --- |
| Recall the senders at the high mark | They would wait for the stop hook again, the light ones too. |
| The successor's node says when it is full | A sender on that node can send hundreds of megabytes between two looks. |
| **Each sender waits for room after 256 KiB, for a second at most** | The holder's node says that the pid is unstarted, and later that it has started. The wait is that of an offer. A cached send pays for it with two reads of a field that is null. |

The second is a bound and not a release: a stop hook may call the very process that is held back.

## What was found later

- An heir that was cut off after the hand-over kept its successor for as long as a claim lasts, over 5 s, while the others could already run the entity (`node`, 1 seed in 60). The successor now ends with the reservation.
- After a last try, the old activation's call by its own name went to its successor, and timed out where it should fail at once. Found by reading such a trace.
- The design leaves the senders of a crashed activation cached until it dies, and an outbox can now put that off by 3.5 s. All that they sent meanwhile was lost. They are now recalled 50 ms into its stop hook.

## On real nodes

Six nodes with one core each, on a shared machine, with the workloads scaled down and the drains closer together. No run lost, doubled or reordered a delivery.

| Workload | Users and messages a second, for each node | Result |
| --- | --- | --- |
| `rolling-restart`, a drain every 25 s | 5,000; 8,000 | Failed: 428 signals took over 5 s. The report says that it was above capacity even in calm. |
| `rolling-restart`, a drain every 30 s | 1,500; 2,000 | Failed: 34 signals took over 5 s, and one room was called live too early. The cores were saturated in each drain. |
| `shapes/faults-during-moves` | 1,500; 2,000 | Passed, once. |

The guess was that a third of the load would fit. It did not, and with no run of the old code at this size, these failures cannot be put down to either.

## Review

A separate model review read the lock, the hand-over and the changes to the tests. It found [N125](bugs/N125-a-closing-heir-gives-a-successor-no-time.md), and nothing in the lock.
The simulator found that the cure for the call by its own name let an ask overtake a send ([N115](bugs/N115-an-ask-to-oneself-overtakes-a-send.md)).
Five more stories lost nothing: an heir that was busy for 2 s, two drains at once, a closing origin, joins, and replicas that restarted in turn.
