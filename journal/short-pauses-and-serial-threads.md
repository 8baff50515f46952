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

**Here that only moves the waiting,** since no serial thread was near its limit. It was kept for thirty machines, where one was. On thirty machines the loop's wait fell from 6 ms, and over 100 on the slowest, to between 2 and 5. A loop on its own thread from two busy workers on cost the gate's `busy` 4% more CPU, so it now takes 3.5. Socket threads from 0.6 cores on added about 3% there, so they now begin at 0.8. Only a node of 8 cores takes the niceness: on fewer, such threads could starve the workers in a recovery, when signals are due.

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

Sending its clients away too was not built. That is a crowd of sign-ins for all others, and a node without rooms has far less to do.

## Presence

A presence write lingered only while another was in flight. At everyday rates each had ended before the next began, so none lingered, and any join flushed those for all peers. In the simulator, 200 writes at intervals of 15 ms took 213 syncs of a home, and now take fewer than 80.
