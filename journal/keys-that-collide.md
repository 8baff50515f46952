# Keys that collide

Clients choose names and keys, and strings with one `hashCode` are easy to make. Reading the code showed two tables with linear probing that held
such keys: `process.index.Index`, on `hashCode`, and `names.lock.NameTable`, on a fixed hash of its own. Both work on a protocol's thread, so
a quadratic cost would look like a dead node. Both exist to save memory, so `HashMap` was no answer.

| | |
| --- | --- |
| A secret seed, mixed into `hashCode` | No help: equal hashes stay equal |
| A secret hash of the text | **`NameTable`**, which hashed the bytes anyway. The secret comes from the host's random source, so a simulation still replays |
| The same for `Index` | Not built. It would give up the hash that a string caches, and the store has no random source |
| Search 64 slots, and keep what finds no room in a `HashMap` | **`Index`**. No secret and nothing more for each entry. With 20,000 equal hashes, a put, a get and a remove take under 500 comparisons together |

The other custom tables hold pids, dots and registered classes, which no client chooses. `HashMap` bears collisions only if its keys are
`Comparable`, which a record is not by itself.

`Set.copyOf` and `Map.copyOf` probe linearly too. Decoded messages, and the values of shared sets and maps, now use a set and a map of our own, on a secret
hash of the content: see [decoding off the network's thread](decoding-off-the-network-thread.md).
