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

## Eight cores

At the commit of [T3154](bugs/T3154-a-cut-searches-the-relays-for-each-link.md), once, with no machine left out. Five machines lost 4.2 to 5.1 of their cores over the whole run, and eleven more lost over two. The audit counted the run as above capacity in calm, which excuses refusals and timeouts.

**None of 813 million deliveries was lost or missed, all 2,000,040 rooms were read back whole, and every client was live in the end. The audit still failed.**

| Seconds until | Limit | Half | 90% | The last |
| --- | --- | --- | --- | --- |
| Set-up: memberships | 0.5 | 130 | 130 | 130 |
| Set-up: sessions | 0.1 | 8.1 | 9.7 | 17.8 |
| One death: noticed | 3.0 | 3.0 | 3.1 | 3.1 |
| Its rooms run | 3.0 | 4.0 | 4.0 | 4.0 |
| Its clients are live | 3.0 | 4.0 | 4.0 | 6.0 |

In calm a post took 53 ms, and 334 at the p99, beside an echo's 4.6 and 116. The median machine had 4.6 idle cores, and none of its queues took 2 ms. It was calm again 20 s after the heal. By the audit the last client was live after 37 s.

| Counted | Four cores | Eight | Trace |
| --- | --- | --- | --- |
| Missed deliveries | 630,170 | 0 | |
| `NAME_LOST` | 1,012,121 | 0 | |
| Unexplained `NO_CONNECTION` | 2,242,515 | 65,263 | Nearly all on node 28, which had lost 4.4 cores |
| Unexplained dismissals | 1,649,422 | 127 | Node 30, after the heal |
| Signals after over 5 s | 299,080 | 100,458 | All within 6 s of the cut, and 95% on node 90. It had lost four cores, and its workers got one. Its network had stalled for half a second, as node 30's did in [C3156](bugs/C3156-the-network-starts-a-thread-for-each-dial.md) |
| Sign-ins of over 5 s | 635,999 | 10,693 | 94% began 10 to 12 s after the heal, when node 30 had lost four cores and its streams again. That they waited for it is inferred |
| Writes that came over 3 s after the heal | 19,129 | 2,338 | 60% on nodes 28 and 30. Most others were under two seconds late |

The two runs differ in code, cores and hosts, so they show no change's gain by itself.

## What stands in the way

- **A cut leaves a node about two seconds for some 200,000 signals.** With one core for its workers that takes longer, and the lapse that should tell the rest came only 6.7 s after the cut. Its clock starts when the network's thread notices the silence, and that thread was late too.
- **A machine with half of its cores loses streams,** and each loss is signalled to all who used it.
- **The set-up still waits:** 130 s for the memberships, with most cores idle.

## Other leads that were followed

- **A heal takes 10 s in the gate's `partition`,** where 0.1.0 takes 5. With three small nodes below their capacity, one run each, it took 3.1 s against 0.1.0's 4.3. So the second wave needs full cores. It is not traced.
- **The library's checker, seed 482113,** had six writes refused behind earlier ones. Its median write took 200 to 1,000 ms for the first 88 s, with and without faults and with the cores half idle, and 10 ms afterwards. Other checks were using the same disk. That the disk was the cause is inferred.
