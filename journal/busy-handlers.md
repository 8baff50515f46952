# Handlers that compute for long

**Problem.** Java cannot preempt a virtual thread, so a handler that loops keeps its *carrier*, the operating system's thread under it.
We added carriers and let Linux share out the cores. That held for a hundred such handlers. With 300 on 4 cores, an unrelated monitor
took 9 to 13 s, and with 1,000 it did not fire in 30 s. The node stayed ready all the while. Our own test had only 24 spinners.

There were three causes, and each hid the next.

1. A worker that was woken waited in the JVM's one queue of virtual threads, behind every suspect that had been given a thread.
2. Once all 1,000 have a carrier, Linux gives each thread the same share. The network's thread gets 0.4% of a core.
3. Busy handlers that also allocate queue for one lock inside the JVM after each collection, and everybody else queues behind them.

## Options
The figures are the slowest call to an idle process, from the moment that 1,000 handlers are set going on 4 cores. They are from one to
four runs each, on a machine that was busy with other work.

| step | slowest call | what we learned |
| --- | --- | --- |
| Only a few suspects wait for a carrier at a time, and busy carriers are confined to half of the cores | over 60 s | The call had been taken for a suspect, and waited among them |
| All other threads are kept on the other half | not measured apart | Linux wakes a thread where it last ran, also behind 500 others |
| Kinds of suspect take turns | 1.2 s; 3.3 s for handlers that end after 50 ms | The first second went into linking native functions, and into finding spinners one by one |
| Link at start-up; once a crowd is proved, a stuck worker's whole queue is suspect | **0.1 to 0.5 s** | |
| The same, with handlers that allocate 64 bytes each microsecond | 12 s, 35 s, over 60 s | Safepoints took under 10 ms. We infer the heap's lock: each waiter needs a time slice before it wakes the next |
| While many threads allocate, a kind with four busy carriers a core starts one more each second | **0.1 to 0.4 s** | |

Not chosen:
- **A lower priority for busy carriers** (`nice`, `SCHED_IDLE`). Without a privilege it cannot be undone, and a carrier is used again.
  The choice of cores can be undone, and also keeps a crowd within a container's CPU quota.
- **Workers on platform threads.** A handler cannot be moved once it runs, and 100,000 that wait in `call` need virtual threads.
- **Never starting more than a few busy handlers.** It is simpler, and it is what happens to those that allocate. But handlers that never
  end would starve the rest of their kind.
- **Short time slices for the watchdog** (`sched_setattr`): 607 handlers had begun after 4 s, against 541. Not worth a call that older kernels ignore.
- **Confining all busy carriers**: 698 against 541. But seven handlers that compute on 4 cores would then use only two.

`BusyNodeTest` does the same on one node of three, and goes on until all 1,000 have spun for 17 s. Every call by name, from that node or another, must reach
the same holder within 1 s. With the confining switched off, its first call times out.

## Wrong guesses
- For many runs, only 40 spinners a second were found. We blamed the watchdog's turn on the cores, and then other programs. In fact a new
  thread bears its creator's name for a moment, so many carriers had been filed as "not a carrier" for good.
- The queue of suspects first had a lock. A lock that is let go can be promised to a virtual thread that has no carrier, and the watchdog, which alone adds carriers,
  waited behind that thread for ever. Our test passed; a program that began with cold code did not, and the new check for a node without turns reported it.
- `BusyNodeTest` later failed in 6 of 10 runs on six shared cores, always in the crowd's first seconds. In some, the state's thread slept inside the JVM while it loaded a class. We infer that the JVM
  then waits until every busy thread has had a time slice. Sparing carriers in cold code did not help, and nor did loading those classes early. Starting a crowd's handlers 15 ms apart did: 10 of 10 runs passed.
  That keeps the crowd small while the code around it is cold. It does not remove the wait.
- The test found that the cores were never given back: the watchdog went to sleep before the watch had ended.
- A node that was merely short of CPU looked like a crowd: its workers stood still for 10 ms, and its threads waited for carriers. All threads were then kept off half of the cores, for the
  sake of a crowd that did not exist, in the middle of a recovery. We saw it when the threads' CPU time on two cores added up to one. Now the cores are split only once over two carriers a core are busy.

## A large machine was slower than a small one
On 32 cores the test began to fail, with a first call of over a second. We blamed the new rule for splitting the cores. But a control with the old rule failed as well, and so did the older code in a cold JVM.

Each core was allowed one slow task that waits for a carrier, while carriers are added one after another, in about 10 ms each. So every step of a call waited behind 32 of them. Now two may wait, on any machine.
These are the slowest calls in the first 2 s of a crowd, in cold JVMs on 28 to 32 cores that were not quite idle:

| slow tasks that may wait for a carrier | slowest call of each run, ms |
| --- | --- |
| one for each core | 1,283; 3,801; 1,197 |
| **two** | 462; 390; 786 |
| one | 497; 1,013; 350 |
| two, and eight carriers woken at a time | 946; 652; 1,214 |

That leaves little slack on a large machine. On 4 cores it was 221 and 275 ms.

The rules for suspects and for the brake have changed since: see [R5](bugs/R5-brief-waits-hold-up-everybody.md), [R6](bugs/R6-native-waits-hold-up-everybody.md) and [R11](bugs/R11-a-busy-crowd-holds-up-idle-processes.md).

## A handshake beside a full crowd
A call in `BusyHandlersTest` once timed out, 17.8 s into the test, when nearly all of the crowd spins. Six runs more passed. We found a way in which that can happen, but have no log of the failed run.

Some of the JVM's work needs a *handshake* with every thread. Unlike at a safepoint, a spinner that has answered spins on, so each of 500 threads on a core first uses up its time slice. With `-Xlog:handshake` and 1,000 spinners on 4 cores:

| | took |
| --- | --- |
| A full collection, which is a safepoint | 0.13 and 0.15 s |
| Loading a class that invalidates compiled code (`Deoptimize`), which its thread waits for | 2.0 and 3.0 s |
| Freeing idle monitors (`HandshakeForDeflation`), which the JVM does every 60 s | 2.2 and 2.7 s |

The last also showed in the test's own JVM, 61 s after its start, for 0.67 s with 533 threads. Alone it delayed no call. But we infer that a collection has to wait for it, and with that every thread that allocates:
with such a handshake every 3 s and a caller that allocates, a probe of 23 s had not ended after 45 s. With `-XX:+UnlockDiagnosticVMOptions -XX:GuaranteedAsyncDeflationInterval=0` it ended, and its slowest call after the first second took 0.17 s.
We have not made that flag a default, since we have not measured what it costs in memory. It does nothing for `Deoptimize`.

## What remains
- Code that runs for the first time beside a full crowd can probably still stall for a second or more.
- A crowd is started at about 60 handlers a second. A quick process *of the same behaviour class* that had a message in the crowd's first half second may
  wait for that. Others do not.
- A thousand handlers that allocate and never end do all get started, in a quarter of an hour, and the pauses come with them.
- On one core, and on other systems than Linux, there is nowhere to confine a carrier.

## A node that cannot go on
A node that answers pings but does no work is worse than a dead one. One blocked thread of shared state kept two *other* nodes from ever becoming
ready, and after an `OutOfMemoryError` a node without protocol threads still said that it was ready. Now a node fails if one of its own threads
has died, or has stood still for 15 s, or if no turn has begun for as long although some were due. Under overload turns do begin, so that does not count.

It leaves the network first. Closing in the usual order waits 30 s for the stuck thread, and the others would have waited too. Giving up only the names, and
staying, was the alternative. It needs the very threads that may be stuck, and a second way to come back; a restart is a path that is tested all the time.

Our first test only looked for the line in the log. A later one waited for the exit, which never came: closing needed the very lock on which the thread was stuck.
So a node that has broken down closes its parts on another thread, and reports its failure after 5 s whether or not that is done.

`FullHeapTest` once failed, and in a loop its program did so in 5 of 107 runs. The watchdog had run out of memory while it replaced the guilty worker, so that seat stayed
empty and a monitor's signal waited for ever. Trying the replacement again left 5 failures in 329. A watchdog that survives and refills empty seats left 5 in 704: the JVM
remembers for good that a lambda could not be linked, and the successor's lambda was first linked on the full heap. Now that it is linked at the start, none of 586 runs failed.
