# 120 machines again

## The question, written before any machine was borrowed

In [the first durable run](slow-machines-among-thirty.md#120-machines), some nodes never recovered from a partition. Its profiles show two loops whose cost grows with the square or the cube of the nodes ([S3150](bugs/S3150-slow-homes-make-all-nodes-holders.md), [W3151](bugs/W3151-a-slow-lessee-fills-every-wardens-time.md)). One machine cannot hold enough nodes to close either.

**With those mended, does every node recover on the same 120 machines of four cores, and what does the audit still count?**

## Four cores

At `5eabc5a0`, once, with no machine left out. The hosts were worse than before: four machines lost 1.2 to 1.7 cores over the whole run, and others up to 2.5 for a minute. **The cluster as a whole recovered, and no post was lost, but the audit failed.**

The median machine, and in brackets the one at 95%:

| | First run | This one |
| --- | --- | --- |
| Calm, second 60: the state thread's wait, ms | 56 (329) | 1.3 (4.3) |
| 30 s after the heal: the same | 45 (218) | 1.9 (8.5) |
| The state's threads, cores | 0.62 (0.73) | 0.25 (0.33) |
| The workers' wait, ms | 1.6 (4,000) | 0.6 (8.3) |
| Shards with hints | 499 (500) | 74 (167) |
| Posts set back, a second | 79 (1,000) | 0 (0) |
| A typical post in calm; its p99, ms | 87; 557 | 84; 618 |

All 2,000,040 rooms were read back, and no post was gone, repeated or skipped.

| Counted | Trace |
| --- | --- |
| Node 36 ended in the warm-up | It lost 1.8 cores, and its state thread got stuck ([S3153](bugs/S3153-a-starved-node-sends-each-write-to-all.md)). The workload moves no clients of an unplanned death, which explains the wrong presence, and probably the members without sessions |
| 630,000 missed deliveries, all late | Of clients that had been signalled, or were signing in. Probably most had been sent to node 36 |
| 1.0 million `NAME_LOST`, 2.2 million `NO_CONNECTION`, 1.6 million dismissals | On about ten machines, while their hosts took 1.3 to 2.5 of their four cores. The tunnel takes another. Their loops were up to 2 s behind ([O3155](bugs/O3155-a-starved-nodes-loop-stays-lent.md)) |
| 299,000 signals after over 5 s | 94% came 5 to 7 s after the cut, nearly all on the minority (S3153, [T3154](bugs/T3154-a-cut-searches-the-relays-for-each-link.md)) |
| 636,000 slow sign-ins; 19,000 late writes | Two thirds of the sign-ins ended 10 to 30 s after the heal. The writes came 3 to 16 s after it. The cores were full |

## The second question, written before more machines were borrowed

A node of four cores needs 1.6 of them in calm and the tunnel one more, so any host that takes a third of them puts it above its capacity. The thirty have eight cores each.

**Does the audit pass on 120 machines of eight cores, with those three mended?** Fewer nodes cannot show what grows with their number.
