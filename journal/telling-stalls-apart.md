# Telling stalls apart

**Problem.** On one machine of 120, shared state and one large fan-out stood still for 2.2 s, while most posts went on. We had no log, and a
log would have said nothing. **We still do not know the cause.** We read what both threads can meet.

| Suspect | What we found |
| --- | --- |
| An outbox's `BriefLock` | The only lock on both paths. Its holder copies bytes and never blocks or parks, so only a thread that has lost its core can keep it. That would stop just these two: the state's thread writes to every peer, and so does a large room |
| Monitors that virtual threads share with the state's thread | A subscription's, a pid's, a group's: each brief, and none on a room's way |
| RocksDB | Only helper threads call it. A stall there would not stop the news from other homes |
| Name look-ups and TLS handshakes | On threads of their own |
| Logging | The network's thread logs the ends of streams itself, so a blocked appender would stop it. But then all remote posts would have stopped |
| The benchmark's ledger | It is written by another thread, unless 2 MB wait in one buffer |
| **Back-pressure** | **A defect, though not this one.** The state's thread sends to subscribers, and `send` holds back whoever fills a congested stream, for up to 10 s. With a subscriber on another node that would have stopped all shared state. Tidewire has none. Protocols' threads are now never held |

So a frozen virtual core remains the likeliest cause, and the next time the node must say so itself.

## The watch

| Option | |
| --- | --- |
| Time each step | Two readings of the clock a step, and it tells only afterwards, with no stack. Not built |
| Time a task that is handed to each thread | Takes a backlog for a stall, and the state's thread has one at every start. Not built |
| **Hand each a task, and count its steps** | Chosen. One plain store a step. Four looks a second |

The thread's CPU time tells a long step from a wait. Java's state cannot tell the waits apart: a thread that was woken but has no core is
still `WAITING`, and one in a system call is `RUNNABLE`. So the watch also reads the kernel's letter for it. If the watch oversleeps itself, the whole JVM stood still.

`ThreadMXBean` gives stacks only at a safepoint, where all threads would wait for the one that is frozen, and one stall would become a lost node.
So it is asked for the lock alone, and the stack comes from `Thread.getStackTrace`, last.

In its first fault run it reported the two nodes that were stopped for 1.4 s (1,237 and 1,247 ms, with no collection), and two pauses of the
collector, and nothing else. Its thread takes 0.08% of a core. The other three causes have been seen only in its tests.
