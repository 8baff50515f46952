# Checking the promises from outside

**The problem.** Every earlier test was written with the code it tests, and each tries one part. `bin/verify faults` was written
from the promises, the documents and the Javadoc, and loads all parts at once. The code was read only afterwards, to find causes
and to plant bugs. The hard part was not finding violations but being sure of them.

## Decisions
- **The history is a mapped file for each JVM.** A pipe to the parent would let a busy parent stall a node, and ordinary writes
  fail when the disk is "full". Neither was built. A store into the page cache survives `kill -9`, and takes no lock.
- **Clients take no orders and never judge.** They loop for ever, and the judge works out from the history when the cluster was
  whole. So the same code runs on separate machines, where deaths and pauses need not even be declared.
- **Prove by cause, not by clock.** A message names the receiver's newest watch that its sender has heard of, so the judge knows
  that the watch covered it. A holder reads the clock and sends itself the time: reading the clock alone proves nothing, as a
  pause may follow the lease check.
- **"Eventually" is given a date.** A write is *settled* after 3 s in which all nodes say that they reach each other, and must
  then be in every read for good. That one rule checks convergence, durability and catching up.

## What it found
**A signal after 6.1 s (P2).** In the first 24 seeds, six had late signals, all on machines whose four cores were saturated. My
first guess was that the machine was to blame. But in seed 118 the stream never ended, and the late signal was a plain
`NO_PROCESS`. A frame may queue for 4 s, and a watch on a dead process queues twice: once on its way there, and once as the signal.
A slow link shows it without any starvation: 5.99 s in `StreamStoriesTest`.

- Halving the 4 s would have doubled the bandwidth that a large message needs.
- A probe behind each watch would add frames to the hottest path.
- Chosen: each status says where its sender's queue ends, 8 bytes more. A stream ends if a frame has not arrived, and all that was
  queued behind the peer at that moment come back, within 4.5 s (`RoundTrips`).

**A far peer lost its stream under any heavy load.** This came from reading the window's code for the bug above. The window was what
had been acknowledged in 250 ms, so with a round trip near that it could never grow. A sender who held back as asked got
31 MB/s at 51 ms, 9 MB/s at 150 ms, and a dead stream at 240 ms. The period is now three times the quickest round trip, if that
is longer. Twice was not enough: at 330 ms the first megabyte still took over 4 s.

**A node that took 10 s to close.** In 3 of 24 seeds a node lingered after SIGTERM with its processes dead and its streams open.
Closing ends every process and call, then waits for them; a call made just after the sweep was waited for in vain. It now fails
at once (`ClosingTest`). That cause is from reading the code: seven drains on another machine did not bring the stall back.

## What 36,000 runs of the simulator found meanwhile
**A node left with the third copy (P4).** A leaver was let go once it had settled the last view that moved a seat. One without
seats, as after a restart, had settled that view before it was leaving, and so had handed nothing over. It must now settle the
current view (`ReconfigurerTest`).

**An empty read after two lost disks (P4).** A home whose disk failed counted as settled, so as to hold nobody up. Two such homes
let their group move away from the third, which was down and had the only copy. Nothing was lost, but the new homes answered without
it. My first fix, to wait also for members that are leaving or have no disk, did not change the seed's outcome. A failing disk now
counts as unsettled (`LostDisksTest`). The price: its groups are not repaired until it works or its node is stopped.

**The same empty read, with all three homes away (P4).** Found by the next 101,250 runs. One home was declared down and two were
silent; the declaration counted towards the group's majority, and the group dropped the silent home that had the only copy. A
group now waits for a home that is in reach, or until all three are declared.

## The runs
| Code | Real nodes: 24 seeds of 170 s | Simulator | Six machines |
| --- | --- | --- | --- |
| `b05687f`, on 4 cores | 6 failed, and 1 was not seen to its end | 4 violations in 2,400 seeds of each scenario | no wrong answer; my own mistake kept it from ending whole |
| `480c72c` | 3 failed: the slow close | 4 in 36,000 runs | passed |
| `47b97bc` | passed | 8 in 101,250 | passed |
| `ca1d736` | passed, new seeds | 7 in 34,300, of `state`, `stack` and `membership` | |
| `0b2cbcd` | passed, new seeds: 228 million messages, 1.4 million writes, 3.5 million deliveries, 83 disks lost | 0 in 7,350, too few to mean much | |

Of the last 15 violations one was fixed then, and the rest [later](answering-after-lost-disks.md). The six further
seeds of `stack` in which a stopped process runs are, with their nodes, 4700134 (8), 6300004 (7), 6800421 (8) and 7600029 (6) at
`47b97bc`, and 3050336 (5) and 3750129 (8) at `ca1d736`. The real nodes showed none of these: their storms are fewer and milder, and
their load never stopped a kept process. The six machines ran without TLS, and no missing `fsync` was planted to prove that run.

The six seeds that failed on four cores were run again at `480c72c` on four cores under the whole load. No signal was late. Five
passed; in seed 119 eight nodes, starved 93% of the time, never all had their hints handed over at once.

## Where the check itself was wrong
It also demands that no stream ends without a fault, and took a punctual heartbeat as proof that a node had its cores. Linux
favours threads that sleep, so the beats were punctual at a load average of 40. Seven nodes on four cores then lost streams for
minutes. Each node now records how long its threads wait on the run queue. That may explain a lost stream or name; it moves no
deadline, so the late signals above would still fail. The load is also divided to fit the cores; `--slowdown 1` keeps it whole.

One planted bug, an untold gap, was missed at first. Probably no room lived on the two nodes that its one short storm killed, as no
post was refused. Its run now has more faults. Another, slower timeouts, was never planted: they are constants, and `bin/plant`
had recompiled only the class that declares them.

On separate machines, I destroyed a third disk three seconds after wiping two, which is more than P4 covers. The
nodes refused to read about 200 shards each and named the node they were waiting for. No read was wrong.

## The second check
Then the store, stops, removes, placement and the scheduler were all rewritten, and the check was compared with the documents again.

**Four promises had no outside check:** stops of kept processes, sends by name, presence, and holders that are idle. The last was a
blind spot of the design above: a holder that keeps proving its life also keeps running the lease check, so the timer that ends a
quiet one was never needed. Each now has a load, a verdict and a planted bug. None of the four found a violation.

**The leader was missed** in a third of the kills meant for it. One node was asked for its name, once, and in a storm that node
may be dead or paused. Now all are asked, for up to 15 s, and the last 30 kills of the leader or of voters all found their victims.

**The power cuts now prove something.** Six machines ran with TLS and 50 ms between zones: power cuts of two and twice of all, two wiped disks,
a slow disk, clocks set an hour each way, a machine destroyed. A twin cluster shared the machines and the cuts, with `setSync(false)` in
`RocksStorage` as its only difference. The real one passed, with 77,849 acknowledged writes and 9,929 stops (`396ad0a`). The twin
lost adds, increments and removes, and ran 118 stopped processes.

**One demand was wrong.** Of 16 seeds at that commit, 412 failed: no post came for 11 s with two nodes dead. All five had just restarted,
one with an old and one with an empty disk, and two were killed 0.4 s after their admission. The others could not know who had the current
copy, so they refused the reads that signing in takes, and logged whom they waited for. [That is the documented behaviour](../docs/state.md#when-things-fail),
and answering would risk a wrong read. Only in that case, posts are now due 3 s after the dead are back. The same history was
judged again; the seed was not run again.

**The run**, at `20740d2`: seeds 500-523 for 170 s each, with `--slowdown 1` on 8 cores. All passed.

| | |
| --- | --- |
| Load | 238 million messages, 1.1 million watches, 1.5 million acknowledged writes, 3.7 million deliveries, 190,000 stops, 4.2 million sends by name |
| Faults | All 28 kinds, each at least 11 times; 74 disks lost. F1 came to a verdict in 6 seeds, F2 in 8 and F3 in 18 |
| Starvation | Nodes waited for cores in 16-90% of their time, but no signal and no lost name had only that for a cause |
| The new exception | was not needed |
| Planted bugs | 16 of 17 caught at once |

The miss was the untold gap again, and this time the history showed why. All six rooms lived on one node, and when that died every
client lost its connection or its user too, so the planted line had nothing to hide. Its run now has cuts, which part users from rooms
wherever they live; it was then caught in four runs of four.

## The third check
**Registers, flags and maps had no outside check.** All nodes now write those of a period during it, and again 9 s later, when the first
values have settled. A value is the id of its write. Any later `set` could excuse a missing value, and two could excuse each other, so
the judge demands a chain of such writes that ends in a removal, in a value that is shown, or in one that is not yet due.

**An overwritten value came back.** Asking when a `set` *must* have seen a value found it, before any run. A node sets a register, is cut
off from all three homes, and sets it again; a neighbour replaces that; after the heal the first value is read beside the third. Every
write was acknowledged, and no disk lost. A story in the simulator showed it; the one run on real nodes that was aimed at it did not.
A `set` now names its node's older rows. That holds for what the node wrote since it started, and the Javadoc now says so.

**Users never moved under faults.** They follow their sessions after 15 s of calm, and storms come after 5. Here they wait 2 s, and 18 more
clients keep changing nodes. My reading of the move missed that a late `Hold` could repeat posts, which was found while writing it.

**A planted bug was missed** at first: of five nodes no cut leaves three on both sides, so nothing was certainly concurrent. It now runs on six.

**The larger load did not fit two cores.** Halved, as before, it starved the nodes 99% of the time, and for 120 s they never all had their hints
handed over at once. No answer was wrong. The old load on the same code was whole in 12 s. I first just divided the load further, which
made the old test milder on small machines, and a review refused that. There the old load now runs at its old rate (`--basic`), and the
larger one in addition. Both passed on two cores, though starved 92% and 83% of the time.

**The last run**, at `925a531`, was on one machine, so power loss was not repeated. Seeds 9000-9005, 9101-9105, 9202, 9203, 9300 and 9301 ran
for 170 s each, with `--slowdown 1` on 8 cores. All 15 passed.

| | |
| --- | --- |
| Load | 145 million messages, 710,000 watches, 1.1 million acknowledged writes, 5.0 million deliveries, 113,000 stops, 2,834 users moved |
| Values | 223,000 of those writes; 105,000 values had to go, and 323 had to outlive a write across a cut |
| Faults | All 28 kinds, each at least 8 times; 42 disks lost. F1 came to a verdict in 3 seeds, F2 in 4 and F3 in 11 |
| Starvation | Nodes waited for cores in 10-71% of their time, but no signal and no lost name had only that for a cause |
| Planted bugs | 20 of 20 caught at once |
| Simulator | 720 fresh seeds of each of the 7 scenarios, with no violation |
| `bin/verify state` | All ten checks passed on 8 cores. The slowest write at a death took 176 ms, and replicas agreed 1.3 s after a heal |
| `bin/verify names` | On 8 cores `race` and `restart` passed, and **`death` and `deaths` failed** |

Those two failed before any fault. They start 415,000 kept processes at once, and some starts were not confirmed within their 10 s. To tell
a regression from a want of cores, `death` then ran three times each on the old and the new code. All six passed, setting up in 10.5-11.9 s at
`4d8ba4f` and in 10.2-11.5 s here: 8 cores are at the edge for both. Why the first two runs were slower is not known. On 16 cores both drills
passed, setting up in 5.3 and 7.0 s, and all processes ran elsewhere 3.3 and 3.4 s after the last death.

Still not checked from outside: a counter's `reset`, maps of anything but registers, and the deadlines at the benchmark's load.

At the same commit, every public workload but `full-scale` was run again and passed its audit (`partition` and `rolling-restart` at `c47a77c`,
which differs only in `verify`). The figures are in [performance](past-benchmark-runs.md). `full-scale` needs 120 machines, and was not run.
