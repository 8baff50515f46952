# Links, monitors and back-pressure across nodes

**The problem.** P1 and P2 between machines: a signal before any later message, exactly once, for 500,000 watches within 4 s of a
silent death, while other traffic goes on. Figures are from a shared machine with other work on it, three JVMs on four cores.

## A mass death is paced
The tables of watches belong to the stream and are detached with it. Making their signals was tried both ways, with 250,000 links and
250,000 monitors, and bystanders sending every 5 ms (`RemoteFaultsTest`; for the burst, set `SignalPacer.SLICE` to a million):

| | last signal after the death | bystanders' longest silence |
| --- | --- | --- |
| all at once, on the network's thread | 3.50, 3.63, 3.67 s | 525, 611, 632 ms |
| 1,500 a millisecond, on the workers | 3.60, 3.69, 3.76 s | 43, 56, 90 ms |
| the same, tables in order of insertion (chosen) | 3.44, 3.49, 3.52 s | 34, 49, 71 ms |

The last row was taken minutes later under a different load, so some of its gain may be noise. The rate goes by the clock rather
than by turns in the run queue, which would stretch with the load just when P2 is at risk. Pacing opens a hole: the next stream could
deliver before the last signal is made. So a new stream first finishes the old one's signals. Taking that line out fails a test.

## What an old node does with a new message type
- *End the stream* keeps P1, but in a rolling upgrade one new message would fire every watch between two nodes, again and again.
- *Crash the receiver*, as an unmatched message does in Erlang, lets any new node spend an old node's restart limits.
- *Fire only what ties the sender to the receiver* (chosen). It costs the sender's number in each frame, one to nine bytes. Both ends
  remove a link by the ordinary unlink protocol; sending a plain "link broken" from a live process could cross a relink and leave half a link.

The first version matched watches by their owning process, and so missed a call whose *reply* was unreadable: a reply goes to the
call's own pid. It would have timed out instead of failing. Found by rereading, and now tested.

## Links
OTP's unlink ids were taken as they are; a seeded test of 1,500 interleavings fails if the id is ignored. One race is ours alone: a
process changes its own set of links and only then tells the session, and a frame can arrive between. So the session sets the process's end
again under its lock. The stress test with real threads never hit that window, even with the fix removed, so a test now plays it step by step.

Every call watches its target. Unwatching at once would add two frames and a packet to each call, so an unused watch stays for up to a second.

## `offer` needs credit
The obvious design has a full mailbox send a warning. It cannot work: the stream holds 4 MiB before it counts as congested, which is
far more small messages than the 50,000 between a mailbox's high mark and its bound. So the sender asks for room ahead, in line with its
messages, and gets its node's share of it. The receiving node keeps no state. Floods by `offer` into a default mailbox ran at 2.5-3.3
million a second, no slower than `send` into a huge one.

Holding back *every* sender of a congested stream would let one silent node stall each room that has a member there, for 3 s. Each
sender has an allowance instead.

## Speed
`bin/micro`, TLS on, both JVMs on the same four cores; Erlang without TLS on those cores, busy-waiting off.

| | Troupe | Erlang | target |
| --- | --- | --- | --- |
| one way, a second (medians of 5 runs) | 2.56, 2.75, 2.95, 2.97, 3.00 million | 0.76 million (1.0 at its best elsewhere) | 3 million: **just missed** |
| round trip, p50 | 200-224 µs | 71 µs | 107 µs: **missed** |

One way, the receiver's network thread is the limit, at about 330 ns a message: waking the worker 13%, decrypting 10%, the
mailbox's contended counters 10%, the rest spread thin.

I guessed that the round trip was TLS and Netty. It is wake-ups: with everything on **one** core it takes 40 µs, and Erlang 22. Waking a
thread on an idle core costs 25-30 µs here. Erlang pays that once a hop; we pay three times (socket to network thread, to worker, and
back to the network thread). `experiments/remote-round-trip/spin.patch` buys them off by spinning:

| spinning before sleep | p50 |
| --- | --- |
| none (kept) | 201 µs |
| network thread, 60 µs | 130 µs |
| workers, 200 µs | 99 µs |
| both | 68 µs |

That meets the target, and was left out: at the 7,000 packets a second of a chat node the threads would hardly ever sleep (an estimate,
not measured), to save a tenth of a millisecond of a 10 ms budget. Running handlers on the network's thread would save two wake-ups, but
one blocked handler would then silence the node's pings. What is left to try is a worker writing to the socket itself.

A first figure of 720 µs on one core was only a JIT that 3 s of warm-up had not reached; the warm-up is now 15 s.

## A bug from the ground
On the first run with two nodes `Reason.NORMAL` was null. `Reason` had a default method, so initializing its enum initialized the
interface first, which read the enum's constants before they were set. On one node the interface was always touched first; the codec
touches the enum.
