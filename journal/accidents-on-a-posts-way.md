# Accidents on a post's way

A post cost 24 µs of CPU at `653a2c0`, 40.5 at `54a85b3e`, and 47 before these changes. The aim was to get below 40 without a new structure. The measured changes reached 41 to 45.

## Method
`steady` ran at 500,000 messages a node a second for 15 s, on 3 nodes of 4 cores. Two such clusters ran side by side on a quiet 32-core EPYC, one with a change and one without.
Each row is one such pair, and builds on the row before. The same code differed by up to 9% between pairs, so only the ratios mean anything, and small ones little. Every run passed the audit.

| change | µs before | after | ratio | |
| --- | --- | --- | --- | --- |
| `NodeId` counts as plain, so a remote post is decoded on the network's thread | 49.0 | 46.3 | 0.945 | kept |
| While only seated workers have carriers, threads are started after 30 ms of waiting, and not 3 | 44.0 | 41.2 | 0.936 | kept |
| No clock is read in a delivery: the worker and `WatchedClient` use the watchdog's tick | 43.8 | 44.1 | 1.007 | [dropped](../experiments/coarse-clock) |
| A relay reads its mailboxes ahead, and a session that was never paced skips its `Submitter` | 45.2 | 44.7 | 0.989 | kept |
| all four | 45.9 | 41.0 | 0.893 | |
| all four, under a profiler | 47.2 | 42.0 | 0.890 | |

**We had expected 4% from the clock**, since a read waits for all cache misses under way. Probably the locked instructions of a turn wait for them anyway, and the benchmark's client reads the clock itself.
It would have needed a public coarse clock, so it went. The fourth row is within the noise too. It stayed since it is ten lines, and `Submitter.onRead` had 3.3% of the samples before and is out of the profile.

Three more changes came too late for a pair, so **their gains are not measured**:

- A submitted request was checked and weighed twice. All weighing had 4.4% of the samples, and the sends' part of it 2.2%.
- The benchmark held a post's lock while it sent it, and the worker with the answer spun for that lock: 3.4% of the samples. That is the benchmark's own cost, and no gain of the product.
- The chart's nodes get a touched heap of huge pages. The benchmark always had one, so none of its figures changes. A prototype gave 0.93 through sockets. `serve` alone still leaves the heap to `JAVA_OPTS`.

**The cost.** A virtual thread whose wake-up the JVM's pool has lost, while only workers run, now waits up to 30 ms. Beside any stuck handler or other running virtual thread it is 3 ms as before.

## A flag of ours turns off an intrinsic
The profile had 2.4% in `Unsafe.allocateInstance`, as a native call. We first took that for code that was not compiled yet.
But with `-XX:PerMethodTrapLimit=0`, which was [chosen for recovery](classes-of-work.md), C2 refuses that intrinsic. So **each capturing lambda costs a native call**: 35 ns, against 4 to 12 in four runs without it, on busy cores ([program](../experiments/trap-limits)).
With a limit of 1 the intrinsic is back. We guess that others are lost likewise. The flag is unchanged, since the recovery that it was chosen for has not been measured again.

## What is left
The shares are of the profile with all four changes. Workers have 88% of it, and no method over 3.5%.

| | % |
| --- | --- |
| a session submits: `Session.say` | 20 |
| the room: key, encoding, log, local relay, receipt | 23 |
| users pass it on | 8 |
| sessions deliver, and take the receipt, without their clients | 4 |
| the benchmark's clients | 11 |
| the rest of turns and queues | 17 |

[Delivery in one pass](delivery-in-one-pass.md) was built later. The plan split it into three parts that share no files:

1. **A borrowed turn, in `process`.** A worker claims an idle mailbox and runs an ordinary turn there and then, so kills, leases and crashes stay as they are. The rest of the pass must be a task that the successor of a detached worker inherits, or a client that blocks holds up the others. Measure this first on `FanOut`, where every `sendAll` gains. Test the claim with jcstress.
2. **Rows in the relay, in `topics`.** A forwarder lends its local readers to its feeds, and the relay keeps them in a flat array that it reads ahead. The cursor still checks each offset. This waits for the user to become a forwarder without a name, since no lease then needs checking. The simulator needs a leave during a pass.
3. **The way in.** Settle the compiler's flags on calm and on a death together. Then let a session keep its rooms' handles (`Routes.slot` and `cursorOf`, 5%), weigh and encode a post once (10%), and search outside the `SendBuffer`'s lock (1 to 2%).

**A separate model review** read these changes, and found no wrong answer and no weakened test. It measured nothing.
