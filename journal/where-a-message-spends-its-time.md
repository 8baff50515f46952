# Where a message spends its time

**Problem.** A hop between two warm processes takes 140 ns, but a Tidewire message costs 1.1-1.9 µs of CPU, all counted.

## The profile
One node of two, 4 cores, a million messages a second (1.7 cores busy). It is flat: no line of ours has more than 4%.

| share | what |
| --- | --- |
| 21% | sessions: taking a delivery and checking it (9%), and making the call for a post (9%) |
| 17% | rooms and users: fanning out |
| 15% | the load generator, a third of it sleeping and waking |
| 12% | the network's thread: TLS, decoding, finding receivers |
| 12% | workers falling asleep and being woken |
| 7% | checking a holder's lease |

Nearly every hot line is the first touch of an object: 250,000 processes with their state do not fit in a cache, and a
message meets four or five cold objects one after the other.

## Kept
- **Sent chunks let go of their successors.** Every young collection promoted 95 MB, although nothing was in flight. An
  outbox is a linked list, and one dead chunk in the old generation kept all later ones alive. Now nothing is promoted.
- **No list for one attachment.** Sessions carried an empty array of their own, and every message missed the cache on it.
- **Members as an immutable list**, rebuilt after a change, instead of walking a hash table for each post.
- **Dense posts leave the generator on a 0.5 ms tick**, like the Erlang peer's 1 ms. The wait counts as latency. This
  saves the harness's CPU, not the runtime's.
- **A stream goes on the 1 ms beat only above 4,000 flushes a second.** At 2,000, two nodes at the default rate were on it,
  and their p99 was 2.3 ms.

## Lost
- **Touching the next 16 processes of the run queue in one loop**, so that their misses overlap
  (`experiments/overlapping-cache-misses`). At 1.5 million a second: 2.08 cores with it and 2.11 without on one machine, 3.03
  and 2.66 on another. The misses that remain are inside the application's objects, which the runtime cannot see.

## Not tried
- A post is a `call`, with a pid, a watch and a timer of its own: about a tenth of all CPU. A session could instead keep
  one monitor and one timer for all its open posts, at the price of a less clear example.
- At low rates the cost is wake-ups, about a dozen a post: each hop between nodes goes worker, network thread, network
  thread, worker. Letting a worker write to the socket, and the network's thread run what it has woken, would halve them.
