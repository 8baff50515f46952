# The end of a sender

**Problem.** A process stops while its sends by name are still waiting for their holders. P1 wants the news of its death to follow those messages. P2 wants the news within 5 s. A send may wait
10 s. At first the process stayed "alive" until its sends had left, and all its watchers waited. `node` seed 4008240 (at 61c43b2, one seed in 5,000) left a call without a signal for 15 s.
It was so rare only because the check counted P2's time from that late death. On real nodes, a supervisor heard of a crashed session 4.5 s late.

## Options
| | |
| --- | --- |
| Drop the last sends after 4 s | Built and taken back. 21 of 5,600 seeds failed, mostly with a message lost without a fault: a holder that is being moved may keep its senders waiting for 7 s |
| Tell everybody at once, and deliver afterwards | Breaks the order for the one watcher that cares, the receiver |
| Send the messages along with the news, for each node to deliver if it has the holder | Not built. It needs no round trip, but a holder that moves between two watching nodes could get a message twice |
| **Hold a node's signals only while a waiting send may be for that node** | Chosen (`DeathSignals`) |

The process now dies at once. Each watching node is asked whether it has the holder. Most do not, and are told after one round trip. If one does, the holder has been found, even where no replica is in
reach, and the messages go first. The dead pid stays in the table until its sends are gone, so that a watch that comes later waits in the same way.

The successor of a kept process still waits for the last sends, but the watchers do not wait with it. So they can no longer be told, by `Kept.UNFINISHED`, that those sends were dropped in the end.
A receiver that watches has either had its message, or `NO_CONNECTION`.

## A wrong guess: that it needs no deadline
With the death now timed from the stop, the check became far sharper, and the first version failed 2 of 300 seeds. One link had a delay of up to 1.4 s, and the other lost 28% of its packets. A stream may take 4 s over a
signal before it is ended. So any round trip before the signal can be one too many, whatever the design.

After 1 s the watchers therefore get `NO_CONNECTION`. That does not say that the process is dead, so the messages may still follow, and nothing is dropped. The price is a wrong reason on a very slow link, or
on a node whose names take over a second to answer: a linked process that would have ignored `NORMAL` then dies.

That failed 2 of 450 seeds more, both with a watch that came after the death. Its 5 s include its own way there, and a stream allows 4.5 s for the way there and back, *if the answer leaves at once*. So something does leave at
once: `SignalFollows`, on which the watcher's node waits only 0.4 s more.

For these times to suffice in calm, a holder that is being moved must take the message soon. It used to let such a sender in only once it had worked off its mailbox, and had recalled all its senders, even dead ones.
It now does so after 50 ms in any case.

## What 14,000 more seeds found
Two failed (at 0b8c519b).
- `stranded` 7200011: `NO_CONNECTION` between sound nodes. The watching node was asked for its holder only once in each search. That holder was just stopping, and the next one started on the same node. It is now asked again.
- `node` 7900052 was an older bug, in links. After a lost message both nodes sever the link between the two processes, and each told the other by an ordinary unlink. A process that linked again at once had its new link
  removed by that unlink, without a signal. Severing now has a frame of its own, which signals such a link (`LinkRacesTest`).

## What was left
This has since been mended: see [N2](bugs/N2-a-normal-end-is-reported-as-no-connection.md).

A holder that is in a long stop hook takes no message, but is still reported as the holder. The watchers on its node then get `NO_CONNECTION` in time, instead of the true reason.

The same happens with no fault at all when nodes lack cores, since the question then takes over 1 s. With seven JVMs just started on four cores, an independent check saw `NO_CONNECTION` for 18 of 1,155 such ends. The messages
arrived after it. The simulator cannot show this, as its steps take no time.
