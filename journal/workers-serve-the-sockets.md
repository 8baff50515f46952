# Workers serve the sockets

**The problem.** A post through sockets woke up to eight threads, and a remote round trip six. Sleeping and waking took 36% of the CPU at the default rate,
and a delivery through sockets cost 1.5 times what it does with NATS. The plan was a loop on each core that owns sockets and runs processes.
But a handler may block or spin, and neither pings nor other clients may wait for it.

## The options
Only the last was built. The others fell by reading.

| | why not |
| --- | --- |
| An event loop's platform thread runs handlers, and is replaced if one blocks | A kill interrupts a read from a `java.net.Socket` only on a virtual thread. And a client's loop would still have to wake the network's |
| Each seat owns some sockets | A stuck seat must give them up, light load wakes every core, and a send crosses to the seat that has the stream |
| Our own scheduler of virtual threads | It needs `--add-opens`, which a library cannot ask for |
| **Loops belong to nobody. Any worker takes one between turns** | |

A loop is held for one round, and never during a turn, so there is nothing to take from a stuck handler. One epoll file watches those of all loops, and the worker that would have parked waits there.
Each loop keeps its own thread, which stands by. Netty, the stream protocol and the simulator are unchanged. Three things needed a trick:

- **A worker that holds a loop is pinned.** At a contended lock it would otherwise lose its carrier, and could wait behind spinners with the node's pings in its hand. Java has no call for that, so a round runs through a native stub.
- **Neither Java nor Netty tells the number of a selector's epoll file.** `/proc` shows the arguments of the call in which the loop's thread waits.
- **The JVM's pool may count on the carrier** that is about to wait in epoll. So the worker yields once, if any virtual thread is queued.

Beside a crowd of busy handlers the loops go back to their own threads, since [confinement](busy-handlers.md) guarantees a core only to those.

## Each change by itself
Three nodes shared 4 cores of a busy machine, with 52,583 sockets and 54,000 deliveries a second. The variant changed each second, eight times round. The noise is about 3%.

| | cores a node | ratio | |
| --- | --- | --- | --- |
| loops on their own threads | 1.049 | | |
| workers serve them | 0.921 | 0.88 | kept |
| and a busy client's frames are gathered until the next round | 0.896 | 0.97 | kept. The next five rows are against this one |
| the watchdog looks every 4 ms | 0.814 | 0.91 | kept, for while nothing is amiss |
| streams are always on the beat | 0.830 | 0.93 | dropped: the p99 rose from 6 to 7 ms, and the default rate has as many flushes |
| busy workers look every 0.7 ms, not 0.2 | 0.886 | 0.99 | dropped |
| only the last worker to sleep waits for the sockets | 0.867 | 0.97 | dropped: it is within the noise, and protocols would wait for long turns |
| those four | 0.782 | 0.87 | |

Each dropped variant is one line; see [shared-loops](../experiments/shared-loops), and [stream-tuning](../experiments/stream-tuning) for the beat. The calmer watchdog finds the first blocked handler after up to 4 ms instead of 1.

By their shares of a profile: the sweep went from 2.9% to about 1% by reading the clock once, and JSON without a tree from 3.0% to 2.0%.
Runs through sockets now get the touched heap of huge pages that other large runs have. That is the benchmark's gain, and was not measured alone; a prototype had given 7%.

## Against the peers
On a quiet 32-core EPYC, in turn with each peer on the same cores, three runs each, with delivery in one pass and sign-ins without a name.
The host took cores from our first run (97 s of waiting, against 1). There the cold start at full rate failed 5,195 posts in the warm-up, so **that run failed its audit**. The other two passed.

| `sockets/capacity`: deliveries a second | µs a delivery | NATS | median second's p99, ms | NATS |
| --- | --- | --- | --- | --- |
| 54,000 | 50.2, 46.2, 46.3 | 48.8, 45.4, 44.7 | 8.8, 7.0, 7.2 | 6.7, 4.4, 3.8 |
| 80,000 | 39.9, 36.8, 37.2 | 36.4, 39.0, 38.6 | 10.4, 6.3, 5.8 | 19.5, 67, 4.9 |
| 108,000 | 32.8, 30.4, 30.8 | 30.6, 30.8, 30.3 | 18, 6.9, 7.7 | 218, 14, 6.0 |
| 161,000 | 24.4, 23.2, 23.5 | 24.1, 23.0, 22.7 | 264, 17, 20 | 420, 90, 8.0 |

So a delivery costs 1.02 to 1.04 times NATS's, where the aim was 1. Steps last 5 s and NATS's p99 varies too much to rank the capacities; 1.5 times is not shown.

| `steady`: cores a node; p99 in ms | workers serve | own threads, side by side | Pekko with relays |
| --- | --- | --- | --- |
| the default rate | 0.66, 0.55, 0.60; 2.3, 1.5, 1.4 | 0.79, 0.69, 0.76; 1.8, 1.3, 1.7 | 1.07, 1.01, 1.01; 0.84, 0.68, 0.66 |
| 500,000 | 2.26, 1.82, 1.83; 7.8, 5.0, 4.8 | 2.07, 1.82, 1.80; 5.2, 4.2, 4.0 | |
| 1 million, without the first run | 2.76, 2.67; 5.3, 6.9 | 2.88, 2.85; 6.8, 6.4 | |

**It saves a fifth of the CPU at the default rate, nothing at 500,000 and 5% at a million, and does not lower the p99**, as we had expected it to. At 500,000 the p99 is 0.8 ms higher. Neither variant held 1.5 million.
Our p99 is that of the median second, and Pekko's of its whole run. Our generator's tick alone is 0.5 ms; the rest was not traced.

A remote round trip took 149, 152 and 144 µs there, against Erlang's 136, 136 and 133. On the busy machine, which wakes threads faster, it went from 240 to 90, against Erlang's 102.

## Connecting
Clients connect at 1,829, 2,692 and 2,398 a second, and reconnect at 4,120, 4,480 and 4,280. NATS has 4,814 to 5,969, and 7,147 to 8,571. **The aim of 10,000 is far off.**
On the busy machine the first figure was 3,246 at the last landing, and 4,796 with shared loops. It fell to 2,217 once users no longer ran before their clients came, probably since their subscriptions now fall into the time.

In the first round the compilers take over a quarter of the nodes' CPU, and over half of the clients'. One node on 2 cores went from 1,328 to about 4,300 in its fourth round, and stayed there.
Of that warm profile the gateway has 41%, half of it in the kernel; processes 17%; state 14%; and the log 6%. Nothing stands out, so the next step is an AOT cache, and not the gateway.

## Many peers: the network's thread is not split
We had planned to split it for dense nodes. But it was 57% busy on a node of a million processes during a recovery, and among 29 peers it carried 1.2 million frames a second each way on half a core
(`experiments/stream-tuning`, on 3 cores). Given a whole core, it fills that with small packets, since no single stream is busy enough for [the beat](flushing-a-stream.md). More threads would only send more of those.
So a stream among many now goes on the beat from one flush a millisecond.

| frames a second, 29 peers, 8 cores | cores of that thread, two runs | now, one run | median round trip in ms | now |
| --- | --- | --- | --- | --- |
| 50,000 | 0.96, 0.94 | 0.64 | 0.5, 0.3 | 0.8 |
| 100,000 | 0.98, 0.97 | 0.74 | 1.1, 1.2 | 0.9 |
| 400,000 | 0.99, 0.94 | 0.86 | 1.4, 1.3 | 1.0 |

## What went wrong
- **Timers did not ring.** Netty's `delayNanos` wants `System.nanoTime()`, and not its ticker's time. Traffic hid it, and so did a test that set only one timer.
- **A gateway's loop never went idle**, so the first run through sockets gained nothing. After a select that may not block, Netty's NIO handler repeats its last wake-up. It is now told to block for no time.
- **Lending a loop took about 20 ms**, probably since Linux goes through all its sockets when it is added to another epoll file. It is now added once, while it is empty.
- The watch for stalls took the end of a worker for the death of the network's thread. It now asks who holds the loop.
- A node that was merely short of CPU looked like one with a crowd, and paid a system call in each turn (4%). The carrier's id is now remembered, and loops go back only when more carriers than cores are seen busy.

## Checks
`bin/verify deadlines process verify` passed on 3 cores of the busy machine. But there `BusyHandlersTest` had missed its 1 s in 2 of 7 earlier runs, once with the calmer watchdog and once without. It has no sockets. When the machine was quieter it passed 10 runs of 10, and 5 of 5 at `6de6b2c3`.
`bin/verify faults` on those 3 cores, seed 34001, never became whole and so began no fault, with shared loops or without, and at `6de6b2c3` too. `sockets/overload` and the fault workloads through sockets were not run at full size.

Lincheck covers `WorkPermit` and `UseCount`. The sleep in epoll is native, so only `SharedEventLoopTest` covers that.

**A separate model review** read these changes. It found [W340](bugs/W340-half-a-surrogate-pair-becomes-a-question-mark.md), and noted that gathered frames, at most 2 KiB a client, do not count as unread.
It also paused nodes for 2 and 6 s through sockets, with three nodes on two cores. At 300 messages a node a second the audit passed. At 3,000 the nodes were 10 s behind before any pause, as `6de6b2c3` was too.
Nothing was lost or repeated there, but the audit failed on 18 unexplained new epochs and two slow sign-ins, where `6de6b2c3` passed. Each ran once, and the cause was not traced. No test was loosened.
