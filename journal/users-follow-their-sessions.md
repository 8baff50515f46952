# Users follow their sessions

The hand-over described here has since [been replaced](the-chat-on-topics.md): sessions fetch what they miss during a move. The reasons to move, and the pace, still stand.

**Problem.** On 120 machines p99 stayed near 25 ms after a zone's cut had healed, against 14 before. We guessed that the zone's users had been
started elsewhere during the cut, and stayed there. A room sends one frame to a node for all its members there; a user apart from its sessions
sends one for each post that it gets. The same follows a death, a drain, or a client that reconnects to another node.

`shapes/after-a-cut` (6 nodes of 2 cores, two of them cut off for 20 s) confirmed the traffic. TCP segments that a node sends a second:

| | before the cut | 10-25 s after the heal | from 70 s after it |
| --- | --- | --- | --- |
| users stay, one run | 4,060 | 7,030 | 6,680 |
| users follow, two runs | 4,130; 4,100 | 8,280; 7,990 | 4,610; 4,610 |

**It did not confirm the latency.** On loopback a packet is cheap: a typical second's p99 was 4-5 ms before and after, with moves or without. At the end a node used 0.93 of its
first 15 s' CPU without moves, and 0.85 and 0.94 with them: no more than runs differ. On the 120 machines [packets were the cost](runs-on-many-machines.md), but we could not run there again.

## Options

| | |
| --- | --- |
| Move kept processes back to where they ran, as in a drain | The runtime does not know where a process belongs: a dead node's clients do not come back. And watchers get a `Down`, so every client of the zone would have a second gap, long after the fault. The audit rightly fails that. Not built |
| Move those that talk most to each other together, as Orleans can | Counts every message, and has the same gap. Not built |
| Move a user when its first session signs in | No gap, since that session has one already. But it puts 67,000 starts a node into the return after a heal, which on 120 machines is at its limit. Not built |
| The user stops, and its sessions start it near them | No new protocol. But it takes two durable writes, and a look-up that meets the stopping user starts it on the same node again. Not built |
| **`Kept.moveTo`, and a hand-over in the chat that leaves no gap** | Chosen |

The runtime got only the drain's hand-over on request. The chat knows what belongs where, and what must not be missed:
its class `Parting` had four steps. Each room holds the user's posts for the few
milliseconds of the move, and sessions go on posting. Whatever goes wrong ends in the `interrupted` that clients know already, within 3 s.

Our first design left the list of sessions on the target node. But a move's target is only a wish: between the release of a name and the new claim,
any look-up may start the process on a third node. So the list is left with the rooms, and any successor finds it. In calm no move went astray; with faults, 21 of 63,000 did.

A node fetches 500 users a second, once it has been calm and the cluster whole for 15 s. A full node thus takes 2.5 minutes. Meanwhile the moves
themselves cost about 1,500 segments a second more, and a tenth of a core. We tried no other pace.

## What failed

The first run failed its audit: 7 sessions of 37,000 moved users were interrupted with no fault near. A session gave up on any news of its rooms that it did not
expect, and a sibling that was through sooner had joined or left one. The second run had one such session, of a user in no room. Sessions now follow those changes.

Reading found worse. The room first sent the held posts as ordinary ones. But a request to hold can arrive late, from a node that has just lost the name, when
a successor is attached already; that one's successor would then have passed them on a second time. They now travel in one message, which only a session that is waiting for it unpacks.

`shapes/faults-during-moves` has resets, pauses, a cut and a death while users move, and passed three times of three. A cut there cost the users that were on their way an interruption.

## Left as it is

- **Rooms stay where they were revived**, which is probably the traffic that remains. A room would have to hand over its members and its number.
- A user with sessions on two nodes stays where it is, until another session signs in.
- A node that joins is still given a share of the users, with a gap, and they then return.
- In a run with two drains and a join, 68,000 users moved and then all was still. But more than half of the invitations went to users that had ended meanwhile, and each takes a turn.
