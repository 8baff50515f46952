# Late retries

[Keys that last](keys-that-last.md) made a key outlast every try that a node can date. A try that nobody can date was still published twice in silence: a POST that a proxy holds ([W663](bugs/W663-a-post-waits-in-a-socket.md)), a backend's retry after its own restart, or any late `submit`. And the JavaScript client had to give up early ([W1132](bugs/W1132-a-patient-post-is-given-up-early.md)).

## A position needs no clock

A topic keeps one number, the offset above which it has every key. A try may bring a position from before the first try. The topic then finds the key, knows that it is new, or answers `TOO_LATE`. That costs one comparison, and 17 bytes in a ticket.

`TOO_LATE` is a `Rejected`, since a new case of `Receipt` would break every program's `switch`.

## Tries without a position

Every program, backend and client so far sends none.

| Option | |
| --- | --- |
| Demand one, with a 428 that supplies it | Built as a prototype. Every backend must change and store the position, and each post takes two round trips |
| The session's position | It is from before this try, but not from before the first, which may have gone over another connection |
| A row for each key in the replicas' store | A put and a delete for each post on each of five replicas, on the one thread that limits the cluster, and a read from a replica before each post. The rows must follow repairs, strays and restores. Not built |
| **The owner reads the keys that the log has already** | No write. One reading of the log for each owner that meets such a try, and 24 bytes of heap for each key |

`StoredKeys` is that reading. It is made when the first try without a recent position misses the keys in memory, so a room whose clients bring positions never has one. A node reads four pages of 128 KiB at a time, since commits wait behind each.

The entity blocks for up to half a second, so that a program that never retries `Overloaded` still works on a short topic. Longer would hold up the room's other posts.

One run had three real nodes on two cores, and a room of 136,090 posts of 100 bytes, all through the API with keys and no positions. None was refused, also when the index was first made. After a kill of all nodes, the retry of the oldest key was recognised in 393 ms at its first try, and a new key was accepted 29 ms later. In a second run, 1,000 rooms had 78 posts each. After a kill of all nodes, a retry of each room's oldest key took 2.7 s in all, against 3.2 s for the round without keys just before, and none was refused or published twice. Nothing larger was measured.

Indexes share an eighth of the heap, and the idlest goes first. One that does not fit alone answers `TOO_LATE`, and so asks for a position after all. By reckoning, a full room of 1 GiB has 8 million keys, and needs a heap of 1.5 GiB. Fingerprints of 4 bytes would take a quarter of that, but need a second read to confirm each hit.

## What is left

A try without a position that comes after its first message has expired is published again. With posts only in memory that is after a minute, so `DatedPings` and `keys_ms` stay for clients that send none. `SocketWait` was deleted: the pings bound a pause too.

The JavaScript client cannot bind a key that the application chose, which may have been sent before the client began. In a durable room it sends that without a position, but after a doubt only once it has caught up without a hole.

The benchmark's clients bring their present position to a durable room. That would be wrong for a late retry, but they give up after 10 s.
