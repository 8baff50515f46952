# Priorities in a recovery

After [a death as a move](a-death-as-a-move.md) the recoveries on one machine were near their targets and bound by the cores. This page says what else was tried. **The figures are of single runs**, of shortened workloads. Three local runs of one build took 6.8, 7.6 and 6.8 s, so less than a tenth proves nothing.

## Where the time goes

The profile of a survivor is flat. A sign-in costs about 27 µs on the workers, and no item of it stands out. The largest single item is the optimising compiler, with 18 to 22% of the samples.

On thirty machines:

- The heap's growth of 20 MB a second in calm is garbage, which is promoted at once since nothing is kept in survivor space. Mixed collections take it back.
- After a zone the collector uses about 0.45 cores for refinement and 0.4 for pauses. That is unchanged. `-XX:-G1UseConcRefinement` was not tried.
- The tail of one death is that of the machines which have lost cores to their hosts.
- The set-up's idle time was the wait of presence.

## The compiler had never been set aside in the gate

[That takes `CAP_SYS_NICE`](a-recovery-that-does-less.md). Workloads that cut links or kill silently put each node in a user namespace, where even root has lost it. Now a node that root starts keeps its privileges. **So the gate measures privileged nodes, and a pod without the capability recovers more slowly.**

With the capability the thread that serves heartbeats and leases also gets a niceness of -5 while it is behind for want of a core (`Favour`). On thirty machines a survivor had fallen out because that thread starved.

| Workload | Without the capability | With it |
|---|---|---|
| A zone | 9.23 s, worst second 1,016 ms | 8.31 s, 721 ms |
| One of five | 7.08 s, 516 ms | 6.87 s, 485 ms |
| `experiments/recovery/dense4.json`, two runs, nodes side by side | 6.78 and 6.47 s | 6.20 and 6.08 s |

The right column was measured with the compiler at `SCHED_IDLE`, which was then dropped. At niceness 19 expect a part of the gain.

## Also kept

- `Index` keeps its keys' hashes, so a resize reads no key. Growing from 667,000 to 890,000 entries took 105 ms instead of 150, and the worst resize 58 instead of 88. It costs 8 bytes an entry. Its effect on a recovery was not measured.
- A stalled node rests only if most others have room ([R2121](bugs/R2121-a-stalled-node-sends-its-clients-to-full-nodes.md)), and a node can count as starved during a repair ([R2122](bugs/R2122-no-node-is-starved-during-a-repair.md)). It then has at most 64 moves under way.

## Tried and dropped

| What | Why not |
|---|---|
| `SCHED_IDLE` for the compiler | Beside spinning threads it held a safepoint up for 1,248 ms, against 163 ms at niceness 19. |
| A niceness of 10 for good | No gain: 6.88 and 6.41 s in the third row above. |
| `-XX:Tier2InvokeNotifyFreqLog=17` | A zone took 8.7 s instead of 9.7, but calm cost 13% more cores and its p99 rose from 22 to 36 ms. At 19 a recovery was far slower. |
| `-XX:+AOTCompileEagerly` | Little gain, and a stream ended in the set-up. |
| Noticing a crowd by its rate | It rested on a wrong guess. The backlog had noticed it all along. |
| No table of blockages | It needs mutable messages, for about 0.8%. |

## What is left

After a partition the minority's nodes use 3.7 of their 4 cores to sign their clients in again, for 6.6 to 7.1 s from the heal. There is no tail to cut, so only less work for each client can help.
