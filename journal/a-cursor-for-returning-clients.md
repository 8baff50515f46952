# A cursor for returning clients

**The problem.** [One record](one-record-for-each-user.md) says which stays a user has had. A session must still know which of them its client has been told of, and keep a copy of that record right at little cost. The client used to bring the time of its first sign-in and its last position in 1,000 rooms that it had left. The first compared clocks ([W1220](bugs/W1220-a-wrong-clock-hides-a-stay.md)), and the second could neither name a forgotten stay nor show that there was none ([W1012](bugs/W1012-a-pruned-stay-is-not-told.md), [W1015](bugs/W1015-a-mark-outlasts-what-a-client-remembers.md)).

## What the client brings

| Option | What stands against it |
| --- | --- |
| One version, up to which all ends were told | Ends would have to be told in order, so one room that is out of reach would hold up every later `left` |
| The version in `time`, so that today's `since` is a cursor | It breaks the documented meaning of `time` |
| **A version, and up to 16 ends that were told out of turn** | The seventeenth `left` waits |

A client without a cursor is served by its two maps (`Bookmark`). It is offered a cursor as soon as one can say what it is owed, so an old snapshot of the JavaScript client upgrades itself. A client may bring both. The benchmark's does, since the cursor that it saves for a killed node is older than its positions.

`Arrears` is the session's algorithm, without clock or I/O. `ArrearsTest` runs 4,860 seeded stories of it. To what `cursor.py` demands it adds expired posts, imports, unknown ends, a client that upgrades, and 30 rooms, which fill a cursor. It found two mistakes in the first draft:

- A stay that was forgotten while a session still owed it got `left` with no gap, if the client had no position in that room.
- A client without a cursor got the gap of an imported stay without an end at every sign-in.

Checks from outside found three more, all in what clients of the earlier protocol expect. A position of no epoch got no gap. `rejoined` was told to a client that already stood at that join or had no position, at first at every sign-in and then after an interruption. And a session that was merely behind told `rejoined`, where the benchmark's audit expects a plain `left` in calm.

## How a session gets the record

| Option | What stands against it |
| --- | --- |
| Send each version to each session | A session that its client holds up would keep thousands of them, of up to 500 KB each |
| Send each change, and let each session apply it | Each session has a copy of its own, and every missed change needs a second way |
| **Keep the latest copy beside the forwarder, and send only the news that there is one** | A session that is behind sees a leave and the next join together |

All sessions of a user share one object, and one that owes nothing keeps no state of its own for any of this. None of the options was measured.

## What else changed

- **A session no longer gives up on posts that are on disk.** It used to tell a gap after 2 s if a room was out of reach when its stay ended, and each such gap was false. The client is told that the room is late, and `left` waits. Posts that are only in memory are still given up.
- **No forwarder polls for its lease.** On a node that had been short of cores, 100,000 forwarders set 60,000 timers a second for that, which kept the lease from being renewed. `LeaseWaiters` wakes them in slices. It also has the copies read again that a new lease does not cover, since a join is now heard only through the leases.
- **A leave does not always ping.** The design takes the copy's version as the base, and pings after it. A client that is more than 3 s behind could then never leave. So a leave uses the base of the last ping if its room has not changed since.
