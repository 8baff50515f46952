# Flushing a stream

Frames of 120 bytes between two JVMs that share four cores of a busy machine, over loopback with TLS
(`experiments/stream-tuning`). Runs last 3 s, and most were made once or twice, so differences of 20% are noise.

The first version flushed as soon as the network's thread got to it. It carried 9 to 11 million frames a second from one sender,
with an idle round trip of 100 to 130 µs, so speed was not the problem. CPU was: 20,000 frames a second to *one* peer cost a
quarter of a core.

## When to flush
Cores are those of the JVM that echoes. "Callers" wait for each answer; the other loads do not.

| | 1 caller, per s | 16 callers, per s | 20,000/s: cores, median round trip | 100,000/s: cores |
| --- | --- | --- | --- | --- |
| At once | 5,700-7,300 | 86,000-100,000 | 0.25-0.28, 0.1 ms | 0.38-0.73 |
| Always on a beat of 1 ms | **550** | **8,500** | 0.06, 1.5 ms | 0.28 |
| Try the beat for 50 ms, keep it if the rate holds | 6,250, **p99 960 µs** | 94,000 | 0.12, 1.2 ms | 0.27 |
| The same, giving up after 6 beats (**chosen**) | 5,300-6,300, p99 250 µs | 82,000 | 0.10-0.11, 1.2-1.5 ms | 0.19-0.48 |
| The same with a beat of 0.5 ms | 5,700-6,700 | 77,000 | 0.12, 0.7 ms | 0.20-0.35 |

The beat halves the cost of a busy stream and ruins callers, so a stream finds out by trying. Half a millisecond is about as
cheap, but needs twice the traffic to engage (0.14 cores against 0.09 at 8,000/s). The price: a lone caller who shares a stream
with heavy other traffic waits up to 1 ms each way.

**It does nothing for a large cluster.** With 119 peers and 5,000 frames a second there is one frame in each packet, and the
network's thread takes 0.19 to 0.28 cores (0.15 without TLS). At 30,000 it takes 0.75; at 100,000 it is nearly full and gathers 2.6
frames by itself, with a p99 round trip of 6.6 ms. More threads were not tried: one keeps the protocol free of locks and equal to
what the simulator runs. Where a packet costs several times what it does on loopback, this thread is the first thing to look at.

## TLS and sockets
| | 1 sender, per s | Round trip | Network's thread, 119 peers at 5,000/s | 119 handshakes |
| --- | --- | --- | --- | --- |
| JDK, epoll (**chosen**) | 9.0 million | 133 µs | 0.19-0.25 | 1.2 s |
| BoringSSL, epoll | 10.0 million | 129 µs | 0.19-0.22 | 0.6 s |
| JDK, NIO | 9.2 million | 109 µs | | |

BoringSSL was expected to win clearly and did not, so it is not worth a native library. Nor does epoll beat NIO, the fallback,
in anything but the tail (p99 2.1-2.6 ms against 3.7-4.5 at 20,000/s).

## The lock around an outbox
| | 4 senders, per s | 64 senders | Wait for a free lock while all carriers spin for 3 s |
| --- | --- | --- | --- |
| `synchronized` | 4.1-4.3 million | 3.9 million | **3 s** |
| `ReentrantLock` | 6.3 million | 6.8 million | **3 s** |
| Spin, then nap; no queue (**chosen**) | 6.0 million | 4.5 million | none |

The JDK's locks wake only their first waiter. If that is a virtual thread with no carrier, a platform thread behind it waits too,
and the network's thread would miss its pings. An attempt to provoke that through real streams failed, but `StarvedSuccessor`
shows it every time. For the same reason the protocols' threads take their steps from a lock-free queue, and no longer from a
`ScheduledThreadPoolExecutor`.
