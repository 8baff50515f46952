# A recovery that does less

**The problem.** After a death in `five`, each survivor took 17.7 s to sign in 125,000 clients, at about 5,000 a second with cores idle. The target is 7 s, of which clients wait 3.

## What a death costs

[`death4`](../experiments/recovery) has four nodes of two cores, and each survivor gains as many sessions for each core as in `five`. Its first profile had, above calm and for 125,000 sessions:

| | CPU, s | µs a session |
| --- | --- | --- |
| The compilers | 4.6 | 37 |
| The sessions, forwarders and relays, on the workers | 7.9 | 63 |
| Of that, working out what a returning client is owed | 1.4 | 11 |
| Sockets | 1.8 | 15 |
| Presence, on the state's threads | 1.9 | 15 |
| The collector | 1.3 | 10 |
| The benchmark's clients, on their own threads | 1.0 | 8 |

The rows add up to more than the 15.3 s of the whole, since the calm load gets cheaper meanwhile. The profiler saw 70% of what the kernel counted, so the true total is about **170 µs and 29 KB a session**. A user costs one read of its record, whatever its sessions. The path of a returning client had never run before the fault, and was all streams and lambdas in unoptimised code.

At full size the limit was first the windows, and then the CPU. Four survivors carry the load of five, which takes 4.5 of their 6 cores. Signals and recovery got 0.45 cores, and a node's sign-ins need 3.5 core-seconds on the workers alone.

## The changes

Each run was made once, with a profiler, on a machine whose other cores were busy. The calm load's cost varied by a sixth between runs, so differences under a second mean little. Others changed the store and the JVM's options meanwhile.

| `death4`, each with all above it | All live, s | Bystanders' worst second, ms |
| --- | --- | --- |
| At first | 12.0 | 1,081 |
| Loops for streams; wider windows; presence after the crowd | 12.1 | 1,516 |
| The cache | **8.5** | 1,081 |
| *Beside that:* `-XX:+AOTCompileEagerly -XX:+SkipTier2IfPossible` | 7.9 | 1,057 |
| The new store, trap limits of 1, [quiet rooms](quiet-rooms.md), the relay's tail, early classes, pauses in the training | 8.9 | 385 |
| A longer beat; sign-ins paced by the workers' queue | 8.0 | 1,090 |

- **The sign-in's path** lost its streams where nothing is owed. That took `Session.onCopied` from 2.1 s to 0.7 s, and did not show in the time, since the compilers took the cores that it freed.
- **Presence** waits while a crowd signs in, for 20 s at most. It then takes a second or two.
- **The cache** is trained by real servers and WebSocket clients, so it has the server's jars alone and fits the benchmark's nodes too. It holds profiles and no code, and the compilers still take a third of a small node's recovery. Some builds of JDK 25 are said not to notice a changed jar, so the file is named after a checksum. A JVM finds moved jars by the prefix that its whole class path shares, so the tools' jars must lie under the server's folder. A `-javaagent` turns the cache off.
- **Compiling at the start** made the set-up a quarter to a half longer. With all of the table it gave 7.7 s, and a niceness of 10 for the optimising compiler, set after the warm-up, 7.5 s. Both ran without the profiler, so neither gain is beyond the noise, and neither is on.
- **Early classes.** With trap limits of 0, a death still threw away 30 compiled methods, the session's handler among them. A cached server now initialises its classes at the start. Trap limits of 1 came at the same time and threw away 89, nearly all for other reasons, so the gain is not known.
- **The relay's tail** serves a crowd's later readers from the first one's page and the frames since. Fetching had been a fifth of the workers' part. Its gain was not measured apart.
- **The beat.** While recovery has a backlog, streams flush every 5 ms. The workers' time in sockets fell from 1.8 s above calm to 0.3 s.
- **Pacing.** The window of sign-ins was halved every 250 ms, in case they hung, so it let in 12,000 a second however few finished. Each slice of 512 now queues behind the turns that wait. That took the workers' queue from 8,000 tasks to 2,000, and does not depend on how long a read takes. A process cannot do that by a message to itself, which it takes in the same turn.
- **Windows.** On thirty machines a read took 1.2 s after a zone's loss, so 2,048 at once made 1,600 a second. There 42,000 topics also stood in line to read their keys, in calm, four at a time.
- **Suspensions begin after 2.25 s of silence,** and not at the stream's end. They took the workers for 0.8 s just when the recovery began, and a node has little to do before that. In `death`, survivors were then told after 2.4 s. At first a reader whose fetch was open on that link was never told, which `ReaderStoriesTest` caught.

- **The share.** Only the upper half of the workers owed recovery half of their time, so a node without idle time gave it a quarter. After a second of backlog every worker now does. Live work that cannot fit is refused either way, and this way for a shorter time.
- **After the last run of `five`,** and so not measured: 256 reads of keys are open at once and not 1,024, since a reader's page waits behind them at the seats; and presence also waits for the overload that follows a crowd.

## What the cache costs

On three nodes of two cores at 110,000 messages a second, a minute after the start, a node used 1.29 and 1.30 cores with it, and 1.20 and 1.23 without. The trained profiles are the cause: with `-XX:-AOTReplayTraining` it used 1.21. We guessed at the JVM's delay before it profiles such code again, but without that delay it used 1.45. At full size `busy` took 71.5 µs a post with the cache and 70.8 without, in one pair, so it stays on. Whether a small node's cost passes with time is not known.

## At full size

Single runs with a trained cache, and most with a profiler. The builds also have the new store and the new options of the JVM, so no gain here is that of one change.

| Row | At first, s | With the cache and the wider windows | With quiet rooms and the tail | With all but the last two changes | Target | Audit of the last run |
| --- | --- | --- | --- | --- | --- | --- |
| `five` | 17.7; 22 to 24 with plain clients | 16.2 | 15.4, on a noisy host | **9.9**; worst second 3.4 s | 7; 0.5 s | **Fails:** 2,260 posts were refused 10.2 s after the death |
| `death` | 6.0 | | 5.3 | 5.2 without the share; worst second 404 ms | 4.5; 150 ms | Passes |
| `zone` | 14.0 | | | 12.2 | 8 | Passes |
| `partition`, from the heal | 9.9 | | | 5.5 | 5 | Passes |
| `quiet-rooms` | 18.6 | | | 17.0 | 12 | **Fails:** one join was unconfirmed in calm |
| `dense-death` | 17.6 | | 13.3, and 83% carried | Not run | 8 | Failed on the benchmark's own saving of clients |

One death through WebSockets, with six nodes on six cores of a busy machine, was over in 11.2 s and passed its audit. The [drill](../experiments/recovery) of a restart of all took 27.4 s cold, and 30.5 s with the cache and a profiler, against a target of 20. The store's threads were 19 of a node's 48 CPU-seconds, and it has been changed since.

**What stands in the way is CPU.** In their recoveries `five` uses 5.6 of 6 cores, `zone` 2.85 of 3 and `quiet-rooms` 7.7 of 8. The calm load takes most of that, and the recovery's own profile is flat. `quiet-rooms` has 3 million suspensions, and its surviving clients are the last to be live, so a death as a move has most to gain there. Its scaled-down form took 6.7 s, and we had wrongly expected 10.5 s at full size. A tenth of `five`'s surviving clients wait until the end too. We suspect pages from disk, and have not traced it.

## Not built

- **A death as a move** was [built later](a-death-as-a-move.md).
- **Ending a post's wait for its room with its ticket.** It waits for 10 s, and its asker for 3. A search ends with its last sender, so a line of over 3 s might never be passed. That needs a test under load.

## A second count

The same small death, with plain clients and pauses of 8 ms, cost a survivor 5.6 to 6.4 CPU-seconds above calm for 41,000 sessions. A small `quiet-rooms` cost 6.5 for 21,000 sessions with eight rooms each, and 12,500 rooms.

| CPU, s | The small death | The small `quiet-rooms` |
| --- | --- | --- |
| The compilers | **2.1 to 2.4** | **2.1** |
| The workers, a fifth of it for the benchmark's clients | 1.0 to 2.4 | 1.3 |
| The collector: pauses; refinement | 0.7; 0.45 | 0.66; 0.41 |
| Presence, afterwards | 0.9 | 0.5 |
| Names | 0.25 | 0.6 |

A session takes about eight tasks, allocates 14 kB on the workers and keeps 1.1 kB in some 25 objects, with its share of its forwarder. No method of the project has more than 2% of the workers' part. So what gained was to move work in time: [a death as a move](a-death-as-a-move.md), and the compiler.

### The compiler

A recovery made 420 optimised methods, a quarter of them again after 88 traps. Most are called some ten thousand times more, and take 6 ms each to compile.

| On the small death | Result |
| --- | --- |
| Thresholds of the optimising compiler five times higher | It took 0.6 s less, and the workers 1.1 s more |
| No type speculation, less inlining and fewer loop passes | No gain |
| `AOTCompileEagerly` | As many first compilations in the recovery |
| **A niceness of 19 from the kill on** | All were live after 6.5 s, with a worst second of 324 ms. Without it, and with a profiler on one node, 8.2 s and 668 ms |

So the compiler is set aside while a crowd is less than six seconds old. That takes `CAP_SYS_NICE`, since an ordinary process cannot take a niceness back, and a compiler that is starved for good can keep a cold node overloaded. **Thirty machines run as root and so have it. The gate's isolated nodes [did not until later](priorities-in-a-recovery.md). A pod has it only if it is given it.**

### The collector

A breakpoint of the profiler on `G1BarrierSetRuntime::write_ref_field_post_entry`, with `G1UpdateBufferSize=32`, samples who dirties a card. The small death dirtied 800,000, at about 1 µs each.

| Written to | Cards, in thousands |
| --- | --- |
| The mailboxes of surviving sessions and forwarders | 163 |
| The supervisor's tables and links | 111 |
| The benchmark's clients | About 100 |
| The table of `Blockages` | About 22 |
| The rest, at under 20 each | About 400 |

A death as a move spares the first. The supervisor's chained table wrote to every child when it doubled, which `five` makes it do, and is now an `Index`. Its gain was not measured apart.

| Side by side in one cluster | The collector in the recovery, s | Pauses in calm; in the recovery, ms |
| --- | --- | --- |
| **As it is** | 1.4 to 1.5 | 7 to 14; 55 |
| A tenuring threshold of 2 | 2.2 | 18; 105 |
| No concurrent refinement | 0.74 | 30; 88 |
| Buffers of 2,048 cards | 1.2 | 12; 52 |
| No pause goal, and a young generation of 40% | 0.36 | 68; 195 |
| Generational Shenandoah | 2.8 | None |

Each cheaper way costs calm its p99. ZGC was not tried again, and compact headers are on already. On thirty machines the zone's recovery set off a marking at 45% of the heap, which with its remembered sets took about 0.45 cores. It now begins at 60%, and G1 keeps a fifth in reserve.

### Pacing

After the zone on thirty machines, sign-ins had 0.31 cores and made 8,000 a second.

| Change | Why | What came of it |
| --- | --- | --- |
| Three quarters of the workers for a crowd that has lasted six seconds | Live work alone fills those nodes | Not measured apart |
| The sessions' supervisor is urgent while it starts a crowd | It had 0.5 ms for each pass of the queue | **That had been the only brake.** Without it `five` did not come back within 18 s, on a host that took an eighth of the cores. T1791 may have been part of that |
| Each slice also waits behind the live work, and slices double after 4 and 8 s | A brake that is meant as one | With [T1791](bugs/T1791-an-owner-stays-closed-after-a-slow-spell.md) cured too, `five` took 6.84 s with a worst second of 434 ms. Before that cure, and profiled, 9.46 s and 3.3 s |
| A line of openings that lasts gets up to 4 MB | 1 MB opened 2,500 logs a second, for 15 s | Not measured apart |

These are single runs, and other changes landed between them. In the profiled ones `zone` took 10.8 s, and `quiet-rooms` 12.1 s, which failed its audit on 2,102 posts refused after 10 s. The zone on thirty machines still misses its 30 s.

The set-up's idle cores were the benchmark's: each wave of sessions waited for its presence, which waits for the crowd.

### The cache by default

`bin/tidewire bench` trains a missing cache before a workload of over 200,000 users, which takes a minute beside the three or more of such a run. No test has one so large. `serve` in a checkout only says that it starts cold: training there would take a minute and 4 GB after each build, before a first look at the server.

### A restart of all

The drill took 31 s with a profiler, and is bound by CPU. Of a node's 60 CPU-seconds the compilers took 16.5, merges and repairs that found no difference 9, openings about 12, and names 4. What the rooms waited for after the power cut on thirty machines is still not known, since that run has no samples of it.
