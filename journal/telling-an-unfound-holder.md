# Telling a holder that was never found

**Problem.** `node` seed 500365 (at 48bdce5, 1 of 480) broke P1. A node that had restarted could send by pid, but had no view, and so could not look a name up.
Its message by name was dropped after 10 s. The holder was within reach and monitored the sender, but was not told, and then got later messages by pid.
The same happens to a sender that is cut off from a name's replicas, but not from its holder (`UnfoundHolderTest`).

The check had caught it only because the sender had ended. A message that came back to a living sender excused the holder's watches too.

## Options
| | |
| --- | --- |
| Signal a holder that a queued send by pid has identified | Built first. It misses a holder that nothing is sent to by pid |
| Let a look-up that reaches no replica ask every peer | Not built. It would deliver this message. But it misses a replica in reach that does not know of the grant, and a holder that is too busy finishing. To cover the first, every failing look-up in a partition would ask up to 119 nodes instead of 5 |
| **At the drop, ask the nodes that watch the sender** | Chosen. It does not depend on why the look-up failed, and costs nothing until a message is dropped. Then it is one question to each watching node, for each sender, name and batch of drops |

P1 is owed to watchers, and the sender's node knows which nodes watch the sender. The dropped send keeps its place in the sender's order until they have answered, so
the rule that already keeps a pid from overtaking a name puts the signal before any later message (`LossSignals`).

The signal fires all that ties the two processes by then, also a monitor or a call that is younger than the send. The first attempt was given up for that, since the
simulator saw a signal without a fault. But the message between the two was really lost, and a message that cannot be encoded has always had this effect. To spare
the younger watches, each would have to carry its place among the other process's sends. So the check now takes such a drop as a cause, for those two processes only.

## What the checks demand now
A message that comes back no longer excuses the holder's watches, and these must fire before any later message, as for a send by pid.

We first demanded that order of every holder. Seed 2000087 showed why not: a new holder had had the name for 29 ms, and the sender's node still had the old one cached.
That message was lost on its way to the old holder, and the sender's monitor of the name fired. Seed 2008151 (at 93de915) was the same under the older rule of 15 s. So the check now
asks the sender's node which holder it has cached, and holds that one's watches to the send. A model review found that this would excuse a cache that stayed stale for good, so it is believed for only 5 s.

Random seeds seldom reach the case. With the signal taken out again, 510 seeds of `node` passed. So did 40 that left one node at a time with a single link: the holder must also watch the sender, and for as long
as the message waits. In the scenario `stranded` holders therefore watch all who write to them. It catches the planted bug `unfound-holder` in 2 of 40 seeds with nine nodes.

A holder on the sender's own node is not told. It is found without any other node, so it misses a message only if it takes more than 10 s to finish its work before a move.

## A late signal that was none
Seed 1000060 (at 63065de, 1 of 7,600) reported a monitor that had not fired within 5 s. The target's node was paused for 2.1 s, woke, answered the watcher's node, and
crashed 4 ms later. The monitor fired 3.0 s after the crash. The history looks at the nodes every 50 ms, had missed the waking, and counted from the pause. It now
takes the time of a waking from the node (`SignalCheckTest`).
