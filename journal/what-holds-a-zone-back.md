# What holds a lost zone back

**The problem.** After the loss of a zone among thirty machines, half of the survivors had their clients back after 31 to 35 s, and the target is 30 for the last. The collector's share grew from 2% to 13%, and stayed there. Presence met none of its 3 seconds, since it waited for the crowd ([W2598](bugs/W2598-presence-is-late-in-a-crowd.md)).

## Where a survivor's cores go

These are the means of the 19 survivors of run 17, which has 0.1.0's recovery. The zone dies at second 150, and each gains about 350,000 sessions.

| Cores, of 8 | Calm, 120 to 148 | The crowd, 160 to 170 | Afterwards, 190 to 200 | 205 to 225 |
| --- | --- | --- | --- | --- |
| Workers | 1.33 | 2.24 | 1.77 | 1.63 |
| The log's threads | 0.98 | 1.25 | 1.13 | 1.34 |
| Shared state | 0.30 | 0.27 | 0.49 | 0.59 |
| The collector: pauses | 0.08 | 0.39 | 0.20 | 0.23 |
| Its refinement of cards | 0.10 | 0.42 | 0.28 | 0.41 |
| Its marking | 0 | 0 | 0.16 | 0.48 |
| Idle | 2.70 | 0.76 | 1.52 | 0.95 |

The eight workers are always ready to run, and wait for 5.2 cores beside the 2.2 that they get. **About 1.0 of those goes to the recovery, where its share is three quarters.** The profile is flat: no step of a sign-in has over 0.03 cores.

### Why the collector stays at 13%

The heap is not full: 3.9 of 17 GB are live after the zone. But whatever outlives one pause is promoted, and pauses come a second apart.

| | Promoted, MB a second | A pause, ms |
| --- | --- | --- |
| Calm | 20 | 18 |
| The crowd | 110 | 65 |
| The repair, from 45 s after the zone | 100 | 50 |

A sign-in takes 1.1 s then and a post half a second, so both are promoted in mid-flight, and each later write to them dirties a card. The old generation grew from 5.7 to 9.5 GB in the crowd, and reached its threshold of 60% about 55 s after the zone. Marking then took 22 s, and the mixed pauses 27 s. So "afterwards" is one marking cycle beside the repair, and no lasting state.

We suspected a queue whose dead nodes keep their successors alive. Histograms that were taken just after a pause, with and without the dead, show none. In calm nine tenths of what is promoted is arrays of bytes. After a small death the garbage was 120 MB in 3.6 million objects, of which no class but those arrays has 6%.

### The crowd was bound by its pacing

`SignInQueue` lets one slice in for each pass through the queues of recovery and of live work. On a full node that takes about 200 ms, and the largest slice was 2,048, which is 10,000 sign-ins a second. In two survivors' samples the queue of recovery had under 512 tasks about half of the time. So the scheduler kept taking the crowd for ended, and gave it its three quarters for under a third of the time.

`dense-death` beside a neighbour shows the same: 24,000, 43,000 and 70,000 sign-ins a second, as the slices doubled.

## The changes

| Change | What came of it |
| --- | --- |
| Presence is written at once, by each session | **A cost.** Shared state takes 0.53 cores in the crowd, where it took 0.27. `five` was back after 6.8 s, as before |
| Slices grow to 4,096 after 10 s, and to 8,192 after 12 | Measured only together with that cost, and with the shedding of clients. In run 18 half of the survivors were back after 29 s and the last after 42, against 35 and 46. But most of them had other options of the collector. The six that had not took 33 s on average, and run 17's survivors 34. So this change about pays for presence |
| A crowd that has its three quarters keeps them through gaps of 3 s, and not of 1 | In run 18 a gap still ended them, and they held for under half of the time. Not measured |

A first form of presence kept its one writing process. That would have had a turn of 512 entries for each pass through the queue, which is a quarter of the smallest rate above. We saw it in the samples before a run did.

**Lost: no wait behind live work** once a crowd is 4 s old. Three survivors of two cores each had their own rule, in one run. That one was back no sooner than the old rule's, and its workers' wait was 200 ms against 50. It alone went on refusing posts. On so few cores the queue of recovery was never empty. We did not try it on thirty, since that wait is what keeps a slow node from lapsing.

**Not taken: slices that double after 3, 4, 5 and 7 s.** Beside a neighbour, `dense-death` was back after 14.3 s against 17.9, with 621,000 failed posts against 181,000. But the hosts differed, and a survivor lapsed only in the slower run. After a zone those seconds also belong to the rooms.

In run 18 the fastest survivors signed in over 20,000 clients a second, which was all that presence could start, and it fell 95,000 entries or about 4.5 s behind. It may now start 40,000. That has met only the simulator.

### The collector, side by side

The survivors of run 18 had four sets of options. The figures are means, of hosts that differ.

| | Nodes | A pause in calm, ms | Its cores in the crowd | A pause then, ms | Back after, s | Mixed pauses, ms |
| --- | --- | --- | --- | --- | --- | --- |
| As in 0.1.0: a pause each second | 6 | 13 | 1.03 | 73 | 33 (22 to 38) | 56 |
| No concurrent refinement, the same pace | 5 | 18 | 0.46 | 91 | 28 (20 to 39) | **190, and up to 528** |
| No concurrent refinement, a pause each 2.7 s | 4 | 25 | 0.35 | 142 | 24 (20 to 27) | Not reached |
| A pause each 2.7 s | 4 | 24 | 0.68 | 131 | 30 (23 to 40) | Not reached |

Without refinement a card is scanned once, however often it is written, so the collector takes a third to a half. **But every marking cycle then ends in half a minute of long pauses,** since the cards for the old regions' remembered sets wait for a pause too. A calm node has such a cycle every few minutes. On `five` it also gained nothing: back after 7.6 s against 6.8, with a calm p99 of 24.6 ms against 21.5, in one pair. So refinement stays.

Rarer pauses spare a third, and put the marking off until the crowd has passed. They double a pause, and the gain in time is within the spread of the hosts. On `five`, with pauses 2 s apart, the collector took 0.41 cores against 0.56, the longest pause was 162 ms against 78, and all were back after 10.0 s against 9.3. That host was very busy, and the run with rarer pauses failed its audit on names that were lost before its warm-up, which is not traced. They are not taken.

`GCPauseIntervalMillis` gives pauses at about half of its value, but at all of it without refinement. We take it that the refining thread sizes the young generation anew by the time that is left.

## What stands in the way

1. **The workers get 2.1 of 8 cores,** and the recovery about half of that. The log's threads take 1.25, the collector 1.0, shared state 0.5, the network 0.45 and the benchmark 0.4. Most of that follows the live load, which 19 machines can hardly carry by itself.
2. **Sign-ins begin in earnest only 8 to 10 s after the zone,** when the rooms run. 350,000 in the other 20 s are 17,500 a second. The faster survivors reach that, and the slower ones about 11,000.
3. **G1 cannot be told at run time to stop refining,** which is what a crowd wants and a marking cycle does not. Setting its threads aside, as the compiler's are, was not tried.
4. **A sign-in's work and a session's heap were not cut.** The largest single items are the interning of rooms' names, at 0.03 cores and as much again for the JVM's table, and each sign-in's timer, at under 0.05. No run that we have could show such a gain.
