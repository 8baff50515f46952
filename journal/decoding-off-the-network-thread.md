# Decoding off the network's thread

**Problem.** One thread reads all of a node's sockets, answers pings and carries leases. It also decoded every message. A valid set of 62,500
`record Cell(int x, int y)` kept it busy for over 5 s: the node lost all its streams, and the holder of an unrelated name died.

There were two causes. `Set.copyOf` probes linearly, so it takes quadratic time when hash codes lie close together, as those of a grid do.
And decoding runs a record's constructor, `hashCode` and `equals`, which are the application's and may do anything. A faster set would have mended only the first.

## Where to decode
Only the last was built, so the others have reasons and no figures.

| | |
| --- | --- |
| Every message on a worker | Simple, but each small message would pay for a copy and a hand-over between threads |
| In the receiver, when it takes the message | A message for many receivers would be decoded many times, and a loss would be found only after later signals had been queued |
| Time the decoding, and move a type that was slow | Too late: one constructor that blocks is enough to lose the streams |
| **On the network's thread only what is sure to be brief** | A message of at most 32 KiB, made of *plain* records. All else goes to a worker |

Reflection cannot tell a generated constructor from a written one, so `RecordCode` reads the class file. A record is plain if its `equals` and `hashCode`
are generated, and its constructor has no loop and calls only a few checks of the JDK. If the class file cannot be read, the record is not plain.

## Keeping the order
While a worker decodes a message, nothing that came later may reach its receiver. `HeldFrames` keeps a queue for each such receiver, so that
a slow constructor holds up nobody else. A reply is addressed to a call and not to the calling process; the first version missed that, and let it overtake.

Order (P1) and timely signals (P2) conflict if a constructor never returns and its sender dies. A signal therefore waits 2 s at most. Then the
message is dropped and its loss is signalled, which P1 allows.

## Sets and maps
A `HashSet` bears collisions only if its elements are `Comparable`, and a secret mixed into `hashCode` leaves equal hash codes equal. Decoded sets and maps
are now our own, on a secret hash of the content (`ContentHash`). `CollisionsTest` decodes and searches 131,072 colliding elements of five kinds.

## The same fault in shared state
We first missed that a subscriber's values were decoded on the thread of shared state. No ping waits for that thread, but a node whose thread is stuck for 15 s
[fails](busy-handlers.md#a-node-that-cannot-go-on). So one stored value with a constructor that blocks would have ended every node that subscribed to it. Our own test
of a stuck thread used that very trick, and nobody saw it as a bug. That thread now only copies the changed rows, and a worker decodes them.

## What remains
A record with an `equals` of its own is hashed by its own `hashCode`, since nothing else is known to agree with it. Its sets can still be quadratic, but on a worker.
