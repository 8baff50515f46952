# The chat on topics

**Problem.** The chat made "once, in order, or a gap" out of monitors. That worked, but it could only signal a loss and never repair it. Every deploy gave 38% of the other nodes'
clients a gap, a room of 400,000 overflowed when its members attached, and moving one user without a gap took six classes. Topics now do all that in the library.
This entry is about what was left for the chat to decide. Unless figures are given, an option was rejected by reasoning and not built.

## Who holds what
A room publishes and keeps nothing. A user forwards, and keeps only what shared state tells it again. A session holds the positions, and its client holds them beyond that.
So a user may be moved with a plain `moveTo`: its sessions find the successor, are told where each room stands, and fetch the difference. They say nothing to the client for 4 s,
since nothing is lost. Only a lost connection is passed on at once, because 3 of the promised 5 s have gone by then.

## What a join stores
A client's position cannot be trusted, or a new member could read what was said before it joined.

| Option | |
| --- | --- |
| The time of the join | Leaks as much as the clocks differ |
| A set of (room, position) | One write imports all of a user's rooms. But a leave can remove only the pairs that it knows, and an unconfirmed join would survive it |
| A map from room to a register | A `set` must first look at what it replaces, and a repeated join would replace the position |
| **A map from room to a set of positions** | A leave removes the room whatever it holds. Joins that did not know of each other leave two positions, and the earlier counts |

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
