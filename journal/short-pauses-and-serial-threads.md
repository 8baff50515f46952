# Short pauses, serial threads and starved nodes

**Problem.** With durable posts, pauses of 55 to 80 ms set a dense node's p99. On thirty machines the network's loop was full while a quarter of the cores were idle, and a machine whose host took its cores held up the posts of all others.

Unless a table says otherwise, runs are on a shared virtual Xeon whose speed drifts. So variants ran side by side as nodes of one cluster, or were swapped every 4 s. Each ran once.

## The collector

Three nodes of 4 cores each had half of `four-of-thirty.json`, and one collector each, for 38 s.

| | Cores | Pauses | Median; longest, ms |
| --- | --- | --- | --- |
| G1 with the largest young generation | 1.80 | 2 | 61; 64 |
| **G1 with a goal of 8 ms** | 1.87 | 61 | 7.3; 11 |
| Generational Shenandoah | 2.09 | 5 | 0.2; 0.4 |

Shenandoah's 16% are what a starved node or a recovery lacks. The goal holds from 4 cores on, since it had slowed a recovery on 2.

**The goal costs a recovery CPU.** Sessions that sign in are promoted half made, and each later change leaves a card. In the gate's `five`, pauses and refinement took 0.6 to 0.75 cores of a recovery, against 0.26 before. On thirty machines they took 1.07 after a lost zone, against 0.35.

| In `five`'s recovery | Pauses | Cores for pauses; refinement |
| --- | --- | --- |
| A young generation of at least 2% | 22 ms, 2.5 a second | 0.28; 0.30 |
| **`GCPauseIntervalMillis=2000`** | 53 ms, 0.9 a second | 0.27; 0.30 |

**Wrong guess: that fewer pauses would win that back.** What a sign-in touches lives for seconds. The interval stays for small heaps, where `death` had nine pauses a second without it. G1 has no goal that can be changed while it runs.

After a lost zone on thirty machines G1 still took 1.05 cores with that interval: half for refinement, and the rest for pauses and marking. Whatever waits for a second is promoted, and the heap reached 12.8 of 17 GB. **On machines without a spare core, that is the price of the calm p99.**

The old generation was collected 78 times in one run on thirty machines, with 64 steps each. No full collection was needed.

| On those machines | Median; longest, ms |
| --- | --- |
| A young pause | 17; 111 |
| Remark | 29; 59 |
| A mixed pause | 38; 197 |

Those include both recoveries. It now takes 32 steps, since they are a second apart, and that was not measured. Nor was a run of ten minutes.

**What is promoted** came from two histograms without a collection, at 7,000 posts and 800 sign-ins a second. Of 9 MB a second, the topics' keys and offsets were 3.7, the holders' heads 1, and the rest mostly sessions. A pause goes more on cards than on copying. A frame no longer leaves one in its relay, which was not measured alone.

## The compiler's traps

A trap limit of 0 had been chosen so that a fault throws no compiled code away. It also turns off intrinsics, and made 3.7% of a node's samples native calls that allocate lambdas and records. With 1, code that has guessed wrong once guesses no more.

| Side by side, on 4 cores each | The node's own threads, cores | The compilers |
| --- | --- | --- |
| A limit of 0 | 1.48 | 0.04 |
| **A limit of 1** | 1.35 | 0.05 |
| That, with the usual inlining | 1.30 | 0.14 |

At full size, the gate's `five` had a calm p99 of 27 ms on 3.1 cores with both changes, and was back in 21.7 s. Without them it had 85 ms, 3.9 cores and 24.4 s, but also a profiler and a noisier host.

## Serial threads

Three nodes of 4 cores had 13,500 posts a second each. *Waits* are seconds in a second, summed over threads.

| | µs a post | Waits for a core: the log's thread; workers | p99 of the best third of the seconds, ms |
| --- | --- | --- | --- |
| As it was | 146 | 0.14; 0.43 | 14.5 to 16.5 |
| Short slices for the protocols | 150 | 0.11; 0.48 | 13.8 to 14.6 |
| And a niceness of -10 | 150 | 0.06; 0.62 | 13.8 to 16.9 |
| And the loop on its own thread | 153 | 0.08; 0.60 | 13.3 to 15.0 |
| And quiet topics' frames on workers | 149 | 0.08; 0.76 | 13.1 to 14.5 |

**Here that only moves the waiting,** since no serial thread was near its limit. It was kept for thirty machines, where one was. On thirty machines the loop's wait fell from 6 ms, and over 100 on the slowest, to between 2 and 5. A loop on its own thread from two busy workers on cost the gate's `busy` 4% more CPU, so it now takes 3.5. Only a node of 8 cores favours its protocols: on fewer that showed no gain, and such threads could starve the workers in a recovery, when signals are due.

**The niceness was taken back.** Linux balances cores by weight, and one such thread weighs as much as nine workers. On six machines at 20,000 posts a second each, it was switched in one run, for 13 s at a time in three rounds. The waits are those of the median and the worst machine.

| | A task waits for a worker, ms | Posts' p50/p99, ms |
| --- | --- | --- |
| Niceness -10 | 0.8/2.6, 1.1/129, 1.7/5.6 | 28/161, 89/2,610, 60/465 |
| -3 | 0.5/0.9, 1.4/15, 0.9/2.8 | 27/99, 131/2,980, 58/228 |
| 0, with short slices | 0.5/1.3, 0.5/8.8, 0.7/1.2 | 43/155, 95/8,320, 56/228 |
| Neither | 0.5/0.8, 0.6/2.0, 0.6/0.9 | 33/110, 77/375, 50/157 |

The second round had two starved machines, and the order was fixed, so one setting's backlog falls to the next. The code is in `d9cf6ba9`.

**Lost: [socket threads whenever that thread is full](../experiments/stream-tuning/sockets-by-load.patch).** On thirty machines the first burst switched them on for good. The network's thread fell from 0.54 to 0.32 cores, but they took 0.47, on machines that had none to spare.

Several loops, each with some peers, were not built. Streams, handshakes and their receivers rest on one thread, and so does the simulator.

## The beat

Six nodes of two cores had an everyday load, of 1,190 posts a second each. No stream flushed often enough to try the beat.

| | Packets a second | µs a post | The median second's p99, ms |
| --- | --- | --- | --- |
| No beat | 41,000 | 839 | 19 |
| **A beat of 1 ms** | 26,600 | 813 | 22 |
| That, and naps of 2 ms for the threads of names and state | 26,600 | 793 | 19 |
| A beat of 1.5 ms | 19,700 | 750 | 20 |
| A beat of 2 ms | 15,300 | 769 | 22 |

The machine's noise hid the latency there. Each millisecond of beat adds 2 ms to a post on average, so a longer one cannot meet `everyday`'s p99 of 10 ms, and a shorter one cannot meet its 1.1 cores.

Four nodes of two cores had 3,200 posts a second each.

| | Packets a second | µs a post | The p99 of a good second, ms |
| --- | --- | --- | --- |
| A beat of 1 ms | 12,400 | 320 | 10.6 |
| **2 ms** | 6,700 | 293 | 13.6 |
| That, and naps of 1 ms for all protocols | 6,700 | 293 | 14.0 |

So the beat doubles while a node uses over 62% of its cores, where waiting for one costs more than 3 ms.

Naps gained nothing there, since nodes on one machine share a clock, and so their packets come together anyway. On thirty machines they do not, and waking the protocols took about 5% of a node's samples. So threads nap for 2 ms only on a beat of 10 ms. What that gains by itself was not measured.

## A starved node

Six nodes had two cores each, and used 1.1 to 1.2. For 30 s one of them shared one core with three spinners. The second run also has the new store.

| | It refused posts | Failed posts | Suspensions | Audit |
| --- | --- | --- | --- | --- |
| It keeps its rooms | Until the cores came back | 42,617 | 12 | Passed |
| **It yields** | For 17 s, and none in the last 8 | 38,385 | 0 | Passed |

In one run on thirty machines five nodes yielded, and one of them was then held back by its own door.

Sending its clients away too was not built. That is a crowd of sign-ins for all others, and a node without rooms has far less to do.

## A surge

Four nodes of two cores were offered six times their rate for 30 s, with the code of this page. The audit passed. They accepted **89.3%** of their best rate, at a p99 of 1.4 s for accepted posts. Refusals ended within a second of the surge, and their retries within five. The report said calm after **13 s**, since one later second passed twice the calm p99. Nodes of that size keep their pauses of about 50 ms, which would explain it.

At full size, `four-in-a-surge` is now carried whole, and the first second after it had a p99 of 21 ms. So that row no longer tests admission, and would need a larger factor to do so.

## Presence

A presence write lingered only while another was in flight. At everyday rates each had ended before the next began, so none lingered, and any join flushed those for all peers. In the simulator, 200 writes at intervals of 15 ms took 213 syncs of a home, and now take fewer than 80.

## What stands in the way

- **CPU, in a flat profile.** On thirty machines a calm node has workers at 30% of its samples, the store at 25%, the network at 11 to 15%, the log's thread at 8% and state at 7%. Switching threads is a fifth of all that. `dense-death` uses 5.7 of 8 cores in calm, so three survivors cannot carry four nodes' load. It carried 83% in its last run, which was before the longer beat.
- **The network's thread is over a third busy:** 0.46 cores in `five`, and 0.54 on thirty machines before the longer beat. Half of it is TLS and system calls, and half is decoding and handing over.
- **The guest kernel leaves cores idle while threads wait.** Workers waited 0.4 to 0.8 s a second on nodes that used half of their cores. A worker for each core, pinned, might end that, but the JVM chooses a virtual thread's carrier.
- **`empty-return-with-past-members`,** whose signals took 5.9 s, was not run again, and nothing here was aimed at signals.
- **The heap's shares still sum to over 100%.** Cutting the tables of keys to fit would lower documented limits, and no run has filled them together with the queues.
- **No further check of admission was deleted.** Each that [was kept](slowness-makes-no-work.md#one-decision-at-each-end) guards a topic or a link that the node's figures do not show.
