# Delivery in one pass

A post in `steady` reaches 3 forwarders and 7.3 sessions. Each took a turn of its own, and each turn met its objects one cache miss after the other: the process, its behaviour, the reader, a chain of cursors, the client.
A miss that depends on the last costs about 170 ns on this machine, and ten or more that do not can overlap. A prototype that ran over a flat array had shown 0.73 of the CPU on `steady` and 0.55 on `scattered`.
But it served only the benchmark's clients, checked no lease, and a client that threw or blocked ended its pass.

## The design
**A pass** (`process.runtime.Pass`). A fan-out claims each idle receiver with the compare-and-set that a send has always used, and queues one task for up to 32 of them.
That task reads their objects ahead, and runs an ordinary turn for each. So kills, leases, pauses and crashes needed no new rule, and every `sendAll` and plain subscriber gains.
Before each turn the worker is switched to that process, and the rest of the pass is set aside. Whoever finds the worker blocked or crawling queues that rest for the others.

**A loan** (`Feed.lend`). A forwarder says that it would only send a message on to these readers. The relay then *stands in* for it: it claims the idle forwarder, checks its life, lease and outbox as a send would, delivers, and lets go.
A burial waits for a stand-in as it does for a send. If the forwarder is busy, or any reader has over 256 letters, the forwarder gets the message as before.
So **every run with a loan is one that could have happened without**, and the chat's pacing of slow clients is untouched.

**A sink** (`topics.Sink`). Each feed has a flat array with a row for each lent reader: process, cursor, behaviour, and three objects that the behaviour names. The pass advances the cursor and calls the behaviour.
The cursor still checks each offset. Whatever is not the next message of a live topic goes through `onMessage`.

## What was weighed and not built
| option | why not |
| --- | --- |
| Run the turns inside the relay's step, as the prototype did | The step may run under the topic's lock or on a network loop. A blocked client would hold the relay, and a large room would have one core |
| Sessions subscribe by themselves, and the forwarder only lists rooms | It would delete `Audience`. But a subscription for each session costs heap, slow clients would get gaps where they now get every post, and the workload's user would no longer follow its rooms |
| Only look whether the forwarder is idle, without claiming it | A post could then follow the news of its death, and make a reader live through a feed that is gone |
| One array for the whole relay | By reading, it spares two dependent misses for each frame. But each sign-in would need a step of every relay. A feed's own array is written in the forwarder's turn and read under its claim, with no further synchronisation |
| Arrays of a pass that are used again | A store into an old array costs the collector more than a new array does. A delivery allocates no object, but 5 bytes of such arrays |

## The stage by itself
[`PassBench`](../experiments/pass/PassBench.java) gives frames to 34,000 relays with 66,667 forwarders and 167,000 readers, on one worker of a busy machine. Each figure is the median of 12 rounds of one run.

| 7.5 deliveries a post | µs a post |
| --- | --- |
| through the forwarders, with passes | 6.1 |
| lent | 4.2 |
| lent, into sinks | **2.3** |
| the same with the compiler's usual limits | 2.3 |

The prototype's budget was 2.2 µs for the relay, and 1.1 for all turns of a post. In topics of 2,000 forwarders a delivery takes 250 ns.
Half of that is the reading ahead, of about nine cache lines, and a fifth is the locked instructions and the collector's barriers. Java has no prefetch, so the reads must complete before the turns begin, and cannot hide behind them.

## In the chat
Two clusters of 3 nodes of 4 cores ran side by side on a 32-core EPYC for 12 s, once for each row. Both had forwarders without names.

| workload, messages a node a second | µs a post, before | after | ratio | p99 in ms, before | after |
| --- | --- | --- | --- | --- | --- |
| `steady`, 500,000 | 46.0 | 39.2 | 0.85 | 4.5 | 4.4 |
| `scattered`, 500,000 | 175 | 128 | 0.73 | 4.9 | 4.6 |
| `one-busy-room`, 2 million | 12,300 | 9,400 | 0.76 | 356, with refusals | 16 |
| `steady`, 1 million | 41.9 | 42.6 | | overloaded | overloaded |

In the last two rows only the new side ran under a profiler. **We had expected the prototype's 0.73 and 0.55.** That also left out the chat's timing of its clients, and the turn around each call.

## Later changes, each by itself
Two nodes of 4 cores swapped variants every 0.43 s within one run, beside other work. The ratios are of CPU, one for each node, and each is good to about 0.03.

| change | workload | ratios | |
| --- | --- | --- | --- |
| A pass counts a heavy message once against the budget. Before, each receiver of one from the network got a letter | `large-posts`, 300,000 | 0.92, 0.95 | kept |
| A client whose `onEvent` never waits is not timed, which spares two clock reads. That is the gateway's, and the benchmark's unless it is a slow receiver | `scattered`, 1.6 million | 0.97, 0.94 | kept |
| A frame from the network waits for a worker, so that one core claims and runs | the same | 1.01, 1.00 | dropped; it would also have needed a new bound on waiting frames |
| A small topic's relay reads only the processes ahead, and leaves the rest to the pass | the same | 1.00, 0.97 | dropped; `PassBench`'s best rounds took 2.5 to 3.0 µs, against 2.2 to 2.3 |

## The heap
The aim was 800 B a process in `steady`, from about 1,570. **It is 1,160**, by a heap dump of one of three nodes at 10,000 messages a second, and nearly all of that gain is from forwarders without names.
Smaller cursors, readers and watched clients saved 57 B, and the rows and their fields cost 44. In `scattered`, where a session is in more rooms, the heap grew by 130 B.

| owner | B a process |
| --- | --- |
| topics' readers: cursors 79, rows 38, subscribers 32, readers 27, relays 26 | 202 |
| processes 104, monitors 53, supervision 21 | 178 |
| the chat's sessions and forwarders | about 185 |
| each forwarder's subscription to its rooms in shared state, at both ends | about 145 |
| presence | about 95 |
| the benchmark's clients | 99 |
| the JVM and statics | about 95 |
| rooms, names and the rest | about 160 |

No class has over a tenth, so 800 needs fewer objects and not smaller ones: a session, its reader and its cursors as one, and one subscription for all of a shard's forwarders.

## Replay
Nothing was changed for it. With 1,000 reconnects and 300,000 messages a node a second, on two nodes beside other work, only 79 posts were replayed in 15 s. The median took 2.2 ms and the worst 45, so the aim of a p99 of 2 ms is missed.
Live posts had a p99 of 5.2 ms in that run, and sign-ins 7.8. A replay is a sign-in and one fetch, so those two must fall first.

## How it is checked
- `PassTest` has a receiver throw, block, spin and be killed in the middle of a pass, on one real worker.
- The simulator's scheduler splits passes at random. Its scenario `topics` has lent readers, and `LendingTest` has a leave and a death during a pass, and a lease that objects.
- [`experiments/pass/stress`](../experiments/pass/stress) races a stand-in against a kill, a leave and another relay, and a pass against a watchdog, under jcstress.
  Twelve million samples had no wrong outcome. With the burial's wait taken out, a post followed the news of the death in 0.7% of them.
- 400 fresh seeds of `topics` passed. In the first 300, 120,000 messages went straight into sinks. Their forwarders hold no names: the lease is covered only by an attachment that objects as a lease does.

**What failed on the way.** Making a turn's context only when needed put an allocation between a handler's `OutOfMemoryError` and its burial. `FullHeapTest` caught that.
A stand-in that met an objection first only gave the message to the forwarder. But an entity's attachment notes its name as lost when it objects, so the stand-in now ends the process, as a send does.

**A false suspicion.** A run of nine nodes on three cores audited 29 repeats. All were of clients whose positions the benchmark had failed to carry away from a killed node, and none came of a loan.

**A separate model review** read the pass, the stand-in, the rows and the smaller cursor, and found no wrong answer and no weakened test.
On a real node it ran 349 rounds of four senders to 100 receivers that slept, called and spun, with 11,866 kills. No survivor lost a message or was interrupted, nothing was reordered, and no two turns overlapped.
That used `sendAll`, and no loan. Another 120 fresh seeds of `topics` passed.
