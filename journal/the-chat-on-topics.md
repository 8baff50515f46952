# The chat on topics

**Problem.** The chat made "once, in order, or a gap" out of monitors. That worked, but it could only signal a loss and never repair it. Every deploy gave 38% of the other nodes'
clients a gap, a room of 400,000 overflowed when its members attached, and moving one user without a gap took six classes. Topics now do all that in the library.
This entry is about what was left for the chat to decide. [A simpler chat](a-simpler-chat.md) has since replaced several of these answers. Unless figures are given, an option was rejected by reasoning and not built.

## Who holds what
A room publishes and keeps nothing. A user forwards, and keeps only what shared state tells it again. A session holds the positions, and its client holds them beyond that.
So a user may be moved with a plain `moveTo`: its sessions find the successor, are told where each room stands, and fetch the difference. They say nothing to the client for 1.5 s,
since nothing is lost. Only a lost connection or a lost name is passed on at once, because 3 of the promised 5 s have gone by then.

## What a join stores
A client's position cannot be trusted, or a new member could read what was said before it joined.

| Option | |
| --- | --- |
| The time of the join | Leaks as much as the clocks differ |
| A set of (room, position) | One write imports all of a user's rooms. But a leave can remove only the pairs that it knows, and an unconfirmed join would survive it |
| A map from room to a register | A `set` must first look at what it replaces, and a repeated join would replace the position |
| **A map from room to a set of positions** | A leave removes the room whatever it holds. Each join adds its position, and the earliest counts |

The same position tells a returning client where to begin a room that was joined from another device, and tells a session that its user has left and joined again while it was cut off.

A join now needs a round trip to the room before its write, so a later leave could overtake it. Our first plan was to make the user wait for the room and hold back that room's other changes.
Instead the *session* asks the room, and drops the join if it has answered the client by then. The user writes at once, in the order of its mailbox, and has no state for this.
Changes go to the user's pid and not its name: one that waited for a name could arrive after the client had given up, gone to another node and had the opposite confirmed.

## Old clients
They must go on working, which decided two things.

- **`number` must rise**, also when a room's node has died, and offsets start afresh then. Putting the time into the epoch would have left too few random bits to tell rooms apart. So a room's offsets begin at the time of day, in microseconds.
- **"Out of reach" is still a `gap`**, with `"lost":false`. A new frame would have been clearer. But old clients ignore frames that they do not know, and would have sat through a partition with no signal.

## A replay and a slow socket
The gateway closes a client for which 1 MiB waits, and a replay can be many times that. We first meant to hold back each page until the socket had drained. But a page's size as JSON is not its size in the log,
so no limit on pages makes that safe. The session now waits between a page's posts, until less than 32 KiB is unsent. Its other rooms wait too, as they would behind those bytes in the socket.

## Draining
A node's drain and the gateway's close used to be two shutdown hooks that ran side by side, so all clients left in the same instant. `Node.onDrain` makes dismissing them part of every drain, `bin/troupe drain` included.
The pace of 1,000 a second is just below the 1,300 to 1,500 first sign-ins a second that three cold nodes managed on four cores. We tried no other.

## What failed
The benchmark's audit found three wrong answers in the first version, all within its small workloads.

- **A user that lost its name in a cut got the 4 s of silence too**, on top of the 2.5 s that the loss takes. 429 clients were told late.
- **A replica that was behind took back a join.** After a heal a restarted user read its rooms from the other side's replica. Its sessions dropped the room with its position, and 0.3 s later
  read it again from the join, so posts came twice. Before, such a flicker cost only a `left` and a `live`. A session now believes a difference that the user has not written itself only when the replicas in reach agree.
  Asking them about every change would have been simpler, but costs three reads for each session and join. Storing leaves would make the question needless, but they could never be deleted.
- **A repeated join stored the first one's position again**, so as not to move it. After an unconfirmed leave that did take effect, the user thus joined in the past, and got old posts again.
  Now every join stores its own position, and those between the first and the last are removed afterwards.
- **A draining node still signed clients in**, since a drained node stays ready as a replica. Dismissed clients came straight back, and 595 in four drains died with the node. The chat now turns clients away from the drain's first moment,
  and the drain ends only when the sessions have gone.
- **`members` was silently short** in 39 of 646 answers around faults: a node out of reach counted as having nobody. Refusing every list for 10 s after any node is lost would have refused most lists of a rolling restart, and refusing
  until the node is back would let one dead node end all lists. So a list is refused only for a node that had subscribers of this topic, and otherwise says `"complete":false` while any node is away.
  The scenario `topics` then failed in a rolling restart (seed 8), since a drained node was waited for like a dead one. A node now announces its drain. Seed 6 then showed that it may also vanish while it is being asked, and seed 57 that a node which has left the view must not be waited for either.
- **Two waits of 3 s added up.** With the room's node cut off, and the user's node 2.6 s later, a client on a third node was told after 5.6 s. A node that loses a peer now asks all others to answer within 1.5 s (`PeerCheck`),
  and interrupts the sessions whose users are on one that does not. Shortening the streams' patience after a loss would also do, but would turn one death and one pause of the collector into two deaths.
- **Just after a heal, `signed_in` listed a room that the user had left** (2 of 26,804), since a first list has nothing to differ from. A session that starts within 3 s of a heal now waits for the rest of that time, in which replicas converge.
  Having the replicas confirm it would wait anew after every heal, so one flapping node could hold up all sign-ins.
- **An interrupted client got posts from after its user's leave**, since a fetch that had been open through the cut was answered before the list of rooms came. Pages now wait until the session is signed in.

## What it costs
These were the first figures. [What topics cost](what-topics-cost.md) has what we did about them, and the present ones.

Three nodes of 75,000 processes on three shared cores of a busy machine, at 40,000 messages a second each, measured 45 s after the load began. The runs took turns.
The load generator changed too: it now gives every post a key, and keeps positions.

| | before | on topics |
| --- | --- | --- |
| Live heap after the set-up, from a histogram | 98.8 MB | 103.3 MB |
| Bytes a process, as the report has them | 1,318; 1,295 | 1,582; 1,540 |
| Cores a node | 0.41; 0.40 | 0.59; 0.62 |
| of those, in the second run, the JIT compiler | 0.02 | 0.11 |

**We had expected less heap, and it is more.** The rooms' tables of members and a third of the monitors are gone. But each session now has a reader, with a cursor for each room: 9 MB for 50,000 sessions, which before knew nothing of their rooms.
About half of the extra CPU was the compiler, still at work on so few cores. The rest has not been traced, but a node's first post to a room now looks up its name, which attaching used to do.

The package went from 1,852 lines to about 1,600, or from 1,170 to 970 without comments, imports and blank lines. We had aimed at 900 in all. The hand-over is gone, but joins, hooks and the drain took much of its place.

## Left as it is
- A client that signs in across a cut from where it joined a room is not told of that room until the heal.
