# What topics cost

**Problem.** With the chat on topics, a process was to take less heap than at `653a2c0`, and a message at most 10% more CPU. The first runs showed a quarter more heap and half as much CPU again.

The figures up to the last section are from two-node copies of the workloads, on four cores of a busy machine. Each is one run, taken in turn with the old version. CPU is good to about a tenth.

## Heap
A histogram counts strings and map nodes, but does not say whose they are. So we took heap dumps, and gave each object of the JDK to the first field of ours that reaches it.
Much of what we found was older than topics. For a node of 250,000 processes:

| change | MB saved |
| --- | --- |
| A reader is its own table of cursors, and a few cursors are their own list | 8 |
| A supervisor's children and links, and shared state's followers, are in an `Index` instead of a hash map | 8 |
| A `Watch` is no longer a `Tie`, and a subscription's watch is its own undoing | 5 |
| A mirrored row leaves out the name of its type | 3 |
| A user keeps the handle of its rooms, and not its name as well | 3 |
| Imported memberships share their position. One that was really joined takes 24 bytes more | 3 |
| A single link is the pid itself | 3 |

| `steady` at its own rate, dumped under load | `653a2c0` | now |
| --- | --- | --- |
| topics | | 46 MB, of which 7 index retained posts |
| chat | 32 | 22 |
| processes, names, state and cluster | 172 | 137 |
| the benchmark's own records | 22 | 25 |
| the JDK and libraries | 28 | 25 |
| all | 255 | 256 |

The report's `heap_bytes_per_process` is taken after the clients' positions have been dropped, and so holds only about half of the benchmark's records.

## Results
| messages a second and node | bytes a process: before | now | cores a node: before | now |
| --- | --- | --- | --- | --- |
| `steady`, 33,333 | 1,003 | 996 | 0.51 | 0.64 |
| `steady`, 100,000 | 998 | 1,041 | 0.49 | 0.52 |
| `steady`, 250,000 | 1,008 | 1,116 | 0.89 | 0.92 |
| `scattered`, 100,000 | 1,321 | 1,202 | 0.50 | 0.59 |
| `many-rooms`, 100,000 | 4,017 | 3,395 | 0.53 | 0.64 |

The new run at 33,333 did not pass its audit: the heap dump paused a node in the last second, and nothing explains the posts that were tried again.

**Heap is lower where users have several rooms. For `steady` it is level at the workload's own rate, and higher above that**, since each retained post takes about 45 bytes of index.

**CPU meets the target only for `steady` at the higher rates.** These runs measured from 25 or 30 s after the load began, and three things that are not a cost of each message weigh on them:

- The compiler is mostly still at work: about 0.06 cores, against 0.02 to 0.05.
- A node's first post to a room looks up its name, which attaching did during the set-up. With many quiet rooms that goes on for minutes, and takes up to 0.03 cores on the names' thread alone.
- Shared state takes 0.01 cores more. We think that these are the sign-ins which the benchmark now makes in every run.

Without the compiler, one node's threads took 5% and 6% more for `steady` at the higher rates, 12% for `scattered` and 18% for `many-rooms`.
A cold node is slower too. At 250,000 it needed about 8 s to catch up, with a p99 of 2.7 s, where the old one stayed under 40 ms. The set-up takes 1.3 to 1.7 times as long.

## Wrong guesses, and what we left
- We suspected weighing a message twice, boxing, lambdas and the receipt's codec. Weighing is 2% of the profile in all, and none of the others stood out. What the workers do more is mostly cache misses: on the cursor, the log's keys and the route.
  Looking for a new key was 2.3%, so a cell of that table now holds some bits of its key. The gain is too small for these runs to show.
- A topic made its id anew from its name, three times for each post. It now keeps it, for 0.8 MB.
- The profiler's `ctimer` event saw a fifth of the CPU or less, since most turns fall between the kernel's ticks. `cpu` worked.
- Not built: a cursor's flags as bits (2.5 MB, but the protocol would be harder to read), a mirror's rows in one array (2.3 MB), and looking up a room's name when its relay attaches (that would start the entity, and keep a route for rooms that nobody posts to).

## On a quiet machine
At full size the cost is larger than the small copies showed: `steady` took 0.76 to 0.89 cores a node at `9f8d8766`, against 0.54 to 0.60 at `653a2c0`. [Performance](past-benchmark-runs.md#calm) has the other workloads.
We suspected what had been added for recovery, and turned those things off at `b3cf5ac2`. Each figure is one run of `steady` on 12 cores of a 32-core EPYC, with a second run beside it.

| variant | cores a node | p99 in ms |
| --- | --- | --- |
| unchanged | 0.86, 0.82 | 1.7, 1.5 |
| the usual inlining (`FreqInlineSize=325`, `InlineSmallCode=2500`) | 0.85, 0.81 | 1.7, 1.6 |
| the usual traps (`PerMethodTrapLimit=100`, `PerBytecodeTrapLimit=4`) | 0.79, 0.79 | 1.4, 1.5 |
| both | 0.79 | 1.5 |
| no short time slices for the network's thread | 0.85 | 1.9 |
| all of those, and the compiler at its usual priority | 0.80, 0.78 | 1.7, 2.0 |
| control: `61c43b2`, with topics but before these and the classes of work | 0.78, 0.78 | 2.0, 1.7 |

**The guess was mostly wrong.** The trap options cost about 6%. Inlining, time slices and the classes of work cost nothing that these runs can show, and the rest was already there at `61c43b2`.
We kept the trap options: dropping them would not reach the target, and they were added so that nodes of 2 cores signal in time, which matters more. We did not run those nodes without them.
They may have a second price: in a rolling restart on 4 starved nodes, one run gave 51 unwanted signals without the compiler's options and lower priority, and one gave 282 with them.
How the rest divides between topics and the stricter audit is not known.
