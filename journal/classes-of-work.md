# Classes of work

**Problem.** When a node died, each survivor signalled, restarted and reconnected tens of thousands of processes in the same queues as live traffic. Bystanders waited
for hundreds of milliseconds. With 2 cores a node the signals themselves waited behind the recovery that the first of them had set off, and came after 7 to 15 s, where P2 promises 5.
Three pacers (`Burials`, `SignalPacer` and a queue "behind") each held back one crowd, by a clock or by a count of tasks.

## The mechanism
[Processes](../docs/processes.md) has the rules. They need four small parts.

- A `Rank` is a class and a count of hops in five bits. Each thread has one, each letter has one in what was padding, and each frame has one in the spare bits of its length.
- A process without live mail *dozes*, as it already did in a large fan-out. It is listed in the queue of its most urgent letter, and more urgent mail lists it again or wakes it. Nothing is ever reordered or taken out of a queue.
- `DeferredTasks` holds the two queues, and says which seats serve them.
- `Shares` counts a seat's time.

Whoever has a mass of work does a slice and queues the next in its class. That runs behind the turns that the slice has caused, so no rate has to be chosen.

| choice | the alternative, and why not |
| --- | --- |
| A plain `execute` runs at once, and only passes the class on | Queueing it by the caller's class would put burials, the decoding of held frames and the failures of calls behind a recovery |
| A signal is never recovery | A process that died in a handler of recovery would otherwise be signalled seconds late |
| Signals are overdue when their *wave* is 0.5 s old | With an age for each task none is ever old, since each slice is queued only when the last is done |
| A mailbox with over 256 letters is woken as live | It bounds the search for the most urgent letter, and a popular process cannot overflow while it waits |
| The tail of a live fan-out keeps a queue of its own | It is live, so it must pass recovery; but it must not hold up small rooms |

## Measured
Single runs on a busy machine whose cores were not all equally fast, so only large differences mean anything. Names, topics and the chat were changed over the same hours, and each row has what they had by then.
[The workloads](../experiments/classes-of-work) have four nodes, of which one dies silently.

| `tight4.json`, 2 cores a node | last signal, s | recovery, s | bystanders' p99 over the run, ms |
| --- | --- | --- | --- |
| only the runtime's own signals have a class | 6.9 | 11.7 | 2,600 |
| names, topics and the chat mark their recovery; compilers and state at niceness 10 | 6.5 | 17.1 | 9,000 |
| no false alarm about busy handlers | 4.9 | 12.3 | 690 |
| the compiler does not speculate; sessions start as recovery; state at full priority | **4.3** | 12.6 | 280 |

| `death.json`, 4 cores a node | worst second, ms | recovery, s |
| --- | --- | --- |
| classes, with the false alarm | 1,790 | 6.0 |
| without it | 920 | 6.2 |
| the compiler does not speculate | 560 | 4.7 |
| *instead:* the optimising compiler runs only on idle cores | 560 | 5.1 |
| both, and sessions start as recovery | 390 | 4.8 |
| niceness 10 instead of idle cores; live look-ups have queues of their own in `names` | **280, 120** | 4.7, 4.8 |

**On one core**, at half the rate, two of eight nodes died 4 s apart (`one8.json`, the first 95 s of `tight.json`). The audit passed: nobody healthy was suspected, the last signal came after 2.7 s, and all was whole 43 s after a death.
But in the worst second only 30% of the bystanders' posts were accepted. The worker gets a fifth of the core and gives half of that to recovery, so posts are late and are refused, and their retries cost as much as accepting them would.
With a quarter for recovery, 57% were accepted, but recovery took 80 s. That run was on slower cores, and the benchmark's own full collection had cost a node its streams before it began. So it decides nothing, and we kept the half.
A *silent* death of one node in four, on one core and with the compiler at niceness 10, broke P2 (7.6 s). It has not been repeated without the niceness.

**Slow receivers** (`slow.json`, three nodes) gave a worst second of 72 ms, in which 333 handlers a node began to block and were found one by one. G1's pauses gave seconds of 13 to 33 ms. A watchdog that
[looks every 50 µs](../experiments/classes-of-work/finding-blocked-handlers-sooner.patch) while it keeps finding them gave 19 and 55 ms at the start, but 92 and 75 ms, instead of 33, when their backlogs were released. We left it out.

## What else bystanders waited for
- **Half of the cores stood idle.** The defence against [busy handlers](busy-handlers.md) took a node that was short of CPU for one with a crowd of spinners.
- **The compiler took a core.** A fault takes branches that calm never took, so the JVM threw its hottest code away at that moment. Without that speculation (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`)
  it compiled for 1.2 s in the recovery instead of 3. We chose this over rehearsing a fault at start-up, which would only load classes: the compiler goes by the profile of hot code, and a rehearsal is not hot.
  What the flags cost at peak rates has not been measured.
- **Priorities.** Only the optimising compiler is made nicer, and not on one core: there it got 3% of the time, and the node still ran unoptimised code after two minutes.
  `SCHED_IDLE` freed cores better than niceness did, but a thread of that class can hold a lock of the JVM for a second on a saturated node, and a lease is worth more.
  The state's thread keeps its priority, because it wakes workers, and a carrier thread that it thereby starts would inherit its niceness for good. We have no control run for the priorities alone.

## What remains
**30 ms is not reached.** Outside the collector's pauses, live letters now wait under 20 ms in mailboxes and run queues. We timed each slow delivery at the poster's session, at the room and at the reader.
Of those over 100 ms, 98% had waited between the first two, within half a second of the stream's end. A third of all posts go to a room whose route is not cached yet. They need the names' thread, which then waits for a core
two and a half times as long as it runs. A route that is learned from the node's relay would need no look-up. Beyond that lies one pause of [the collector](choosing-a-collector.md#in-a-recovery), of 40 to 90 ms.

About 60 classes, nearly all lambdas, are still linked in the 100 ms after a stream's end.

## Wrong guesses
- Each signal that was queued woke a worker, which ran it and slept again. With many idle cores, the last of 500,000 signals came 4.8 s after a silent death, and a test that allows 4 s failed.
  A worker that takes such tasks itself now wakes nobody, and the watchdog sends it help. The same test then took 3.6 s, on a quieter machine.
- When the worst second stayed at 500 ms we blamed the queue of large fan-outs. A trace of every queue showed it empty.
- The share of time first left out the moments between two tasks. With tasks of 30 ns those were most of the time, and live work starved. A test with endless signals found it.
