# W708. A signal comes after more than five seconds

**Found by** `BenchTest#everyKindOfEventMayOverlap`, in about half of its runs.

**How it showed.** The audit counted late signals, mostly a `TIMEOUT` 5.1 to 7 s after a post. The latest came after 10 s.

**Cause.** Traced with a log of every message to a session, a forwarder and a relay. The test's six nodes have one saturated core each, so a post is up to 3 s old when it reaches a session, and a timer rings up to 2 s late.
- A session that withholds a post takes the room from its reader, and so ends the reader's deadline. The client still took the room for live. Then came, one after another, 4 s for the list, 2 s for the rest of a membership or 1.5 s for a new forwarder, and a fetch that had no deadline at all.
- A new forwarder had no feeds until it had a list, so its sessions heard of no suspension during their grace.
- [R850](R850-the-rest-of-a-pass-queues-again.md) and [W851](W851-a-recovery-runs-as-live-work.md) made the queues longer.

**Fix.** `LateRooms` gives a room that is taken from the reader one deadline of 2 s, which only news for the client ends. A suspension of the feed, or the reader's earlier deadline, is told at once.
There is no wait where the time may be spent already: if the lease has just run out, or the node sheds load. A node that sheds load, or whose timers keep ringing late, gives a crashed forwarder no grace.
A new forwarder follows its sessions' rooms at once, and passes suspensions on.

| Option | Why it lost |
| --- | --- |
| Shorten each wait | They would still add up, and the last fetch had none |
| Signal every withheld post at once | An ordinary leave would cause a signal in calm |
| Count from the post's own time | Every post would have to carry it, and nodes would have to compare clocks |

**Test.** `LateRoomsTest`.

**Cost.** In faults and overload, clients are told of more suspensions.
