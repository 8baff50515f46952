# One connection for a pair of nodes

**The problem.** Pings and leases must not wait behind data, repair must not delay live messages, and a stream must
survive its connection. The first design gave pings a path of their own, which suggests a TCP connection for each lane.

**Options.**
- *Three connections.* Not built. A node of 120 would hold 357, each with its own handshake and resumption, and "the stream
  has ended" would have to be agreed across three. Pings could never share a packet with data, and at that size the cost is packets.
- *One connection with a fixed window.* Tried by taking the adaptation out: with 2 MiB under way on a link of 1 MB/s, urgent
  frames miss the 350 ms that `StreamStoriesTest` allows them.
- *One connection, and for each lane a window of what the peer acknowledged in the last 250 ms* (32 KiB to 2 MiB; 128 KiB at
  most for bulk). Chosen. What is under way drains in about that time at any speed; the rest waits in the node, where urgent
  frames pass it.

Every packet opens with a stamp, an echo of the peer's stamp and the acknowledgements, so a pair that talks ten times a
second sends no ping at all. Beside a flood of 5 to 9 million frames a second over TLS, an urgent round trip took 2.0 to 2.7 ms
(p99 5.6 to 7.8 ms). A node that has just started opened streams to 119 peers in 1.2 s, all on four cores.

**The price.** A lost packet holds up all lanes until TCP repeats it, or until the redial after 500 ms of silence. On a link
slower than about 1 Mbit/s the smallest window alone delays a ping by more than 250 ms.

## Smaller decisions
- **One end decides.** The node with the lesser name says which connection carries which stream, so simultaneous dials need no
  tie-break. Bytes carry their position, so resuming is "send again from the last acknowledgement", with nothing to negotiate.
- **A restart or a twin?** Incarnations have no order. The one in the view wins; otherwise the holder does, while it is heard.
  If it is silent and the newcomer has its address, that is a restart.
- **"No progress for 3 s" is not enough for P2.** A `Down` behind a long queue that moves would be late without limit. "The oldest
  frame has waited 3 s" would instead forbid a large message on a slow link. So a frame may take as long as it needs, but a live
  one may wait only 4 s *behind others*.

## What was wrong
- The 3 s counted from when an answer *arrived*. The simulator found, in one seed of 2,500, an answer that a cut had held up
  restarting the wait, so that a lost signal went untold for about 6 s. A stream now also ends if no ping *sent* in the last 4.5 s has
  been answered. The tests of this package, with 4,000 random seeds, had not looked at that time at all.
- Senders were held back at a fixed 4 MiB, which on a link under 1 MB/s is more than those 4 s: senders that obeyed still lost
  their stream. The mark is now a second's traffic, and 1 MiB at least, which holds down to about 2.5 Mbit/s.
- Of seven faults planted in the protocol, the tests first missed two: counting any packet as an answer, and obeying an
  attachment that a later one had overtaken. Each now has a test in `HostilePeerTest`.
