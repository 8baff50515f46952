# Through real sockets

**The problem.** The benchmark called the chat's sessions directly, and so left out the gateway, which was over half of a real node's CPU. A trial with
real clients had found half the capacity of NATS, 4.8 KB of heap for a connection, and thousands of reconnecting clients cut off without a word.

## One harness

`bench --sockets` keeps the load, the tallies, the ledgers and the audit. The seam is `load.Access`, which makes a client, and `load.Link`, through which that sends.
A `SocketRecorder` is the usual recorder behind a WebSocket, and `client.JsonProtocol` turns the gateway's JSON back into the session's events. NATS is a second `Protocol`.

A client process could have stood for one node and been killed with it, which would have reused the files that carry positions from node to node. But then no client would
ever see its socket close. So a process keeps its users to the end, and only their `Seat` changes.

`SocketsTest` plants a gateway that drops every tenth post, and the audit fails.

## The write path

`workloads/sockets/steps.json`: three servers on 4 cores in all, 52,583 connections, clients on 4 other cores, 1 GiB heaps, and the limit on frames lifted. A step lasts only 6 to 10 s.
Each cell has the p99 of the median second in ms, and then µs of CPU for a delivery. The first row is Tidewire's rate for a connection.

| deliveries a second | Netty, as it was | **Netty, sessions write** | no Netty | NATS 2.9.10 |
| --- | --- | --- | --- | --- |
| 6,600 | 2.8-3.0; 156-161 | **3.5; 140** | 2.3-2.6; 112-126 | 1.6-1.7; 53-58 |
| 26,000 | 3.6-3.9; 79-82 | **2.5; 70** | 2.4-4.4; 63-64 | 1.8-2.0; 42-49 |
| 54,000 | 6.6-6.7; 55 | **4.3; 51** | 4.5-4.7; 47 | 2.4-2.5; 36-37 |
| 81,000 | 12-17; 38-40 | **5.7; 38** | 4.6-7.5; 34-36 | 6.9-92; 30-32 |
| 108,000 | 28-76; 31 | **9.5; 30** | 7.1-16; 29-30 | 6.7-48; 26 |
| heap for a connection | 3,750 B | **2,790 B** | 1,750 B | |
| connects a second: first; again; a third time | 5,000; 8,200; 12,200 | **4,500; 7,900; 14,400** | 7,000; 9,800-11,600; 16,600-19,000 | 7,900; 11,100; 15,300 |
| connections cut before their sign-in | 1,080 | **22** | 0 | not counted |

Ranges are of two runs, and the bold column is one run. Only the later runs of the other three columns were in turn on the same cores. The machine's other cores were busy, which shows
in NATS being better at the highest rate than at the one before. So **these figures do not rank the capacities**: both lie between 54,000 and about 110,000. No rate was held for 5 minutes.

- **Writing from the session's thread** saves a task, a promise and a wake-up for each frame. `Outbox` writes straight to the JDK's channel while nothing waits, and otherwise keeps a backlog of
  shared frames. Netty is given only 1 KiB of that at a time, to tell when there is room; given all, it would copy each frame for each slow client.
- **A quiet connection has no timer.** One `Sweep` for each event loop replaces three timers a connection. The encoder, the flush handler and the idle handler have left the pipeline, and only a client
  that sends fragments gets an aggregator. The pings stay, since they are how a dead client is noticed.
- **A crowd waits in the kernel.** Before, the 2,001st stranger pushed out the first. Now accepting pauses, and only a stranger that has had a second goes. The 22 that were still cut were probably
  waiting for a busy event loop.
- **Without Netty** (`experiments/gateway-transports/plain-nio`) it is about 10% cheaper, and 1 KB smaller. It lost all the same: it has its own parsers for HTTP and for frames, on the port that faces strangers.
- **epoll**, on the old write path, took 3,340 B for a connection. Its one run was far slower (105 ms at 54,000), but on a machine that was disturbed, so that says nothing.
  **io_uring** with Netty's default rings overflowed its completion queue, and had not connected the clients after 2 minutes, while the disk was full. The patch has larger rings, and has not been run.
  Neither can be written to from another thread without a race with the close, so neither was pursued.

**What is left is not in the gateway.** A profile of the version without Netty, at Tidewire's rate: writing to clients 14% of a node's CPU, and the rest of the gateway 10%; the thread for the other nodes 26%; workers 22%; the compiler 9%;
the watchdog 5%; state, names and membership 11%. Much of each is going to sleep and being woken. NATS has no TLS between its servers, no receipts and no presence.

## Faults

One run each of `workloads/sockets/`, with all nodes on 4 cores in all.

| workload | result |
| --- | --- |
| `node-death` | Passed, with the gateway that has no Netty: nothing missed or failed; last signal 3.4 s; all clients back after 6.1 s |
| `rolling-restart` | Passed: nothing missed or failed, and no gap. But the drains took all four cores: p99 was 3 s, and clients were told 52,089 times that a room was out of reach |
| `partition` | **Failed**, with nothing lost. Five seconds after the heal one member's sign-in omitted a room that it had joined, since an agreed read had left out a slow home. That has been mended. Writes also took up to 10.5 s to converge, on cores that were full. Two more violations were the benchmark's own; see the last point below. A second run was stopped before its end, so **it has yet to pass** |

`sockets.json` itself has not been run to its end with the default limit on frames. `steps.json` has the same world and passed.

## Wrong guesses, and what failed

- The first run of a storm of reconnects ran out of files in the *client*, which opened its new sockets before its event loop had closed the old ones.
- The first run with direct writes was no better than before, and worse at the highest rate. It had the compiler's old options, and a runtime that took busy workers for spinners and halved their cores.
- `ProtocolTest` once waited in vain for a slow client's close. The JDK's WebSocket client can throw an `InternalError` and fall silent if the stream ends in good order while it is delivering: that hung 18 of 300 tries
  against a server of ten lines. After a reset it hung in none. A reset is better anyway, since it frees the kernel's buffers, so the gateway now resets a connection whose close frame cannot be written.
- The gateway keeps a position that a client brought for a room that `signed_in` omits, and denies it at the next join. The benchmark's own clients had never done that. `SocketRecorder` now expects that one gap.

**Not measured:** more than 17,500 connections on one node, since a process could open only 20,000 files.
