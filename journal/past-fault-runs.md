# Past runs of the fault checks

The newest runs are in [the journal](../journal/checking-forwarders-and-detours.md#the-runs). Those below are older.

At `b6d330cc`, three fresh seeds of `bin/verify faults` and 5,060 fresh runs of the simulator passed, and so did [two outside checkers](../journal/checking-the-fixes-from-outside.md). Two slightly earlier runs on saturated cores missed deadlines,
and [some full-size workloads fail their audit](past-benchmark-runs.md#what-the-fixes-cost). The [known issues](../README.md#known-issues) say where a promise is still broken. Power loss and separate machines were not tried on this code.

At `c786b89c`, 21,560 fresh runs of the simulator had two violations. Both are mended: one was [the check's](../journal/bugs/N18-the-check-of-p3-uses-the-wrong-view.md),
and one [the system's](../journal/bugs/N10-an-old-view-calls-a-held-name-vacant.md).

The rest of this section is older.

At `925a531`, `bin/verify faults` passed 15 fresh seeds of 170 s under the whole load, with nothing put down to starvation. All 20
planted bugs were caught, `bin/verify state` passed, and 5,040 fresh runs of the simulator had no violation. On 8 cores, two drills of
`bin/verify names` [failed while setting up](../journal/checking-from-outside.md#the-third-check), with no wrong answer; on 16 they passed.
They [have since passed](../journal/pulling-a-recovery.md) on 8.

That check ran on one machine, so power loss was not repeated. It was last tried at `396ad0a`, before removals left traces: six machines
with TLS passed through power cuts, wiped and slow disks, jumping clocks and a machine destroyed, and a twin cluster without `fsync` failed.
The simulator used to find a [wrong answer](../journal/answering-after-lost-disks.md) about once in 10,000 runs, so 5,040 say little about
faults that rare. Its last long sweep, 122,200 runs without a violation, was at `aa34e01`.

**Where the times are not kept.** The check above runs at a far smaller load than [the benchmark](past-benchmark-runs.md). There, P2's 5 s were
missed on one core a node, which the calm load already fills. P4's 3 s were missed when presence did not [fit in memory](../docs/state.md), and by
one node of [120](runs-on-many-machines.md), for a reason that we do not know.

## Where the guides promise less
At `fd9fed19` the guides had these limits beside the promises. Each is now **mended**, **unavoidable** or a **known issue**. A limit that is **within the promise** has stayed, since the words of P1 to P5 allow it.

| | Of | The limit was | Verdict |
| --- | --- | --- | --- |
| X1 | P2 | A process that ended while its sends by name waited was reported as `NO_CONNECTION` after 1 s | Mended |
| X2 | P3 | The simulator saw a holder act on a side without a majority | Mended: the check was wrong ([N18](../journal/bugs/N18-the-check-of-p3-uses-the-wrong-view.md)) |
| X3 | P3 | A look-up called a held name vacant | Mended ([N10](../journal/bugs/N10-an-old-view-calls-a-held-name-vacant.md)) |
| X4 | F1 | `zone-loss` fails its audit | Known issue: [L3](../journal/bugs/L3-a-recovery-takes-longer-than-ten-seconds.md) |
| X5 | The main job | Recovery takes 13 to 23 s on 2 cores, and bystanders wait | Known issue: [L3](../journal/bugs/L3-a-recovery-takes-longer-than-ten-seconds.md). Since the fixes it takes 22 to 29 s. The bystanders' 31 s in a partition are not traced |
| X6 | TOP-4 | A rolling restart could give gaps | Mended ([T2](../journal/bugs/T2-a-drain-floods-the-stream.md), [T5](../journal/bugs/T5-a-moved-log-loses-its-newest-first.md), [T17](../journal/bugs/T17-a-move-during-a-change-of-seats-gives-a-gap.md)), and `RollingRestartTest` demands none. On saturated cores it is a known issue: [O4](../journal/bugs/O4-deadlines-are-missed-on-saturated-cores.md) |
| X7 | P2, P4 | The 5 s and the 3 s need spare CPU | Unavoidable in the end, since a node that gets no CPU can do nothing in time. That they are missed well before then is a known issue: [O4](../journal/bugs/O4-deadlines-are-missed-on-saturated-cores.md) |
| X8 | P4 | Replicas took 4.6 s when short of memory, and 3.2 s on one node of 120 | A heal takes time in proportion to what was missed. Neither run was repeated since the fix of [L4](../journal/bugs/L4-a-slow-machine-misses-the-heal.md) |
| X9 | P4, F3 | Each start of a node leaves something behind, so heals grow | Mended: [S8](../journal/bugs/S8-old-writers-make-heals-slow.md) |
| X10 | F1 | `full-scale` has never passed its audit | Known issue: its recovery took too long, as in [L3](../journal/bugs/L3-a-recovery-takes-longer-than-ten-seconds.md). It has not been run on this code |
| X11 | P1 | A loss is signalled only to a watch from before the send, and within 10 or 15 s | Within the promise: P1 speaks of a watcher, and names no time |
| X12 | P1 | A monitor of a name covers only its own node's sends, and a successor is not told of what went to a lost holder | Within the promise: P1 is between two processes, and those two are told. A sender that watched the holder's pid was not, which is mended ([N17](../journal/bugs/N17-a-monitor-of-the-holders-pid-misses-a-drop.md)) |
| X13 | P1 | Last sends by name are dropped after 7 s, or at a kill. A holder that gets its name after the send may get the message after its sender's end | Within P1, since a drop is signalled. It now comes after 3.5 s, and no message follows its sender's end |
| X14 | P1 | A stage of a future keeps the order between a name and a pid only once the name is cached | Within the promise: such a stage is no process. In `onComplete` the order holds |
| X15 | P1 | A message that is not decoded within 2 s of its sender's death is dropped, and a link that needs over 4 s for a message loses its stream | Unavoidable: the signal must follow the message, and come within 5 s. So a later message has to be lost, and that is signalled |
| X16 | P2 | No deadline runs while a node is paused, or before the watch is made | Unavoidable: a paused node runs no code, and a watch cannot fire before it exists |
| X17 | P3 | *Live* is what the runtime lets act. An operator's false word, or a perfect clone, can give two holders | Unavoidable: a pause can follow any check, so outside effects need the token. No node can tell a dead machine from one that is cut off, or a perfect clone from its original |
| X18 | NAM-4 | After a restore, tokens rise only if the clocks are right | Unavoidable: the restored disks are the same whatever tokens were given since, so only a clock can tell |
| X19 | P4 | "Two crashes" are two disks, and a replaced node that was restarted handed nothing over | The handover is mended ([S2](../journal/bugs/S2-replaced-nodes-that-restart-never-hand-over.md)). The rest is unavoidable: three copies do not outlast the loss of three disks |
| X20 | P4 | A removed node gives up its handover after 10 minutes, and writes may be only on such nodes | Unavoidable that a cut-off side alone has what it acknowledged. Giving up is within the promise: the disk is kept, `status` lists it, and its next start hands over |
| X21 | P4 | A removal or `set` spares what only cut-off or slow nodes have | Mended for stand-ins in reach ([S17](../journal/bugs/S17-a-remove-misses-an-add-on-stand-ins.md)) and for slow nodes ([S60](../journal/bugs/S60-a-remove-on-a-slow-link-has-no-effect.md)). Beyond a cut it is unavoidable while each side takes writes. Such writes are concurrent, and none is dropped |
| X22 | STA-6 | A kept process's order of writes left out a node that returns after an hour, a disk that comes back, counters, and stages of futures | The hour is mended ([S9](../journal/bugs/S9-a-rolling-restart-forgets-a-removed-node.md)), and so is the disk ([S10](../journal/bugs/S10-a-disk-that-comes-back-undoes-a-remove.md)). Counters and stages are within P4, since those writes merge as concurrent ones |
| X23 | P4 | A read may go back for a moment, and a key whose homes all restart waits for its five seats | The first is within the promise, which has 3 s for that. The second is the price of a right answer: restarted homes may have old disks, and the absent seat the only newer copy |
| X24 | P4 | Power loss was last tried at `396ad0a` | **Still so.** Since then it was only emulated, and simulated. No bug is known |
| X25 | P5 | Deaths of a lost node count as one restart. With a backoff, or after a rest, a child may be tried for ever | Within the promise: no limit is passed without an escalation. Starts that hung did loop, which is mended ([R10](../journal/bugs/R10-hanging-starts-are-retried-for-ever.md)) |
| X26 | NAM-11 | After a restart of all, kept processes start unasked only once every member is back or removed. One that ended by itself can start once more | Unavoidable: an absent node may have the only copy of a stop, and a node can die between a process's end and the record of it |
| X27 | The main job | An ordinary topic's log is on one node, and a reader behind a forwarder needs `onOverdue` | Within the promise: the loss is signalled by a gap, and the chat uses `onOverdue` |
| X28 | The main job | A cluster waits for an operator once most voters or seats are lost | Unavoidable: they may be running beyond a cut, and going on would break P3 |
| X29 | All | The checks excuse some trouble: a want of cores, overload, and 10 s after an event | Mended in part: noise no longer counts as overload ([L6](../journal/bugs/L6-noise-excuses-every-overflow.md)), and *Parcels* excuses no loss in a move. What the rest excuses are known issues: [O4](../journal/bugs/O4-deadlines-are-missed-on-saturated-cores.md), [L3](../journal/bugs/L3-a-recovery-takes-longer-than-ten-seconds.md) |
