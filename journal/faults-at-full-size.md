# Faults at full size

Every workload passed at a hundredth of its size at the first attempt. At 250,000 processes a node, `partition` collapsed and
never came back, and `node-death` took 22 s to recover. **Neither target is met yet, and `partition` still breaks P4.**

## The collapse

A 4/3 cut with groups of 5 costs about 47% of all names (by arithmetic), so each node is left wanting tens of thousands that it
cannot reach. Deliveries fell from 155,000 a second to 1,000 and stayed there after the heal; collections then ended healthy streams.

- Each such name asked its replicas every 200 ms at most, with no bound, and claims queued behind those questions. Now 1,024
  look-ups run at once, and one that a cut dooms rests for up to 3 s.
- Sessions and users asked again whenever their monitor fired, every 4 s, while the last request still waited. Now there is one
  request at a time.

With these two the cluster came back after the heal. Subscriptions were then paced, presence was put off until a session has
signed in, and repair got larger answers and a larger cache. Those were not measured one by one.

## Figures

One run each, 4 cores a node, `-Xms1843m`, huge pages. Machine B took twice as long as A to build and to set up, so the two
halves say what a lack of CPU does, and nothing about the commits between them.

| | A, at 25ad58a, shorter warm-up | B, at 87cef11 |
| --- | --- | --- |
| `node-death`, recovery; G1 | passed, 6.0 s | passed, 15.4 s |
| ZGC; generational Shenandoah | 7.3 s; 7.5 s | |
| `partition`; G1 | nothing lost; **converged after 19.7 s** | nothing lost; **25.5 s, and the last signal after 7.3 s** |
| generational Shenandoah | 40 s, and 6 deliveries lost | |
| `slow-receivers` | passed, memory flat, bystander p99 3.9 ms | |
| `tidewire`; `scattered` | | passed, p99 7.8 ms; passed, 4.9 ms |

All cores are busy from the signal until the recovery, and from the heal on. By an estimate, a node must merge 110,000 facts
after the heal, on the store's one thread, beside as many sessions and users finding each other again. Cancelling a pull's
patience once it is answered, and putting off the deletion of hints, came between A and B together with more parallel pulls:
repair sent 81 MB instead of 119 MB, and whether it got quicker is not known. Not tried: a thread for each few shards, serving
subscribed keys first, and holding sessions back while replicas catch up.

## Wrong guesses

- One node trailed the others at 1.1 cores, and I looked for a saturated thread. Other programs had its cores: Linux shares
  CPU by session first, and all nodes were in one. Look at each node's CPU before believing a mean.
- The compiler took 40% of the CPU in one recovery, so I tried `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`. On B,
  recovery took 16.8 s against 15.4 s, and `partition` collapsed again, on a host that was busier still. So the collapse is
  further off, but not gone: a node with too little CPU loses its leases, and that makes more work for all.
