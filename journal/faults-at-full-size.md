# Faults at full size

Every workload passed at a hundredth of its size at the first attempt. At 250,000 processes a node, `partition` collapsed and
never came back, and `node-death` took 22 s to recover. The final figures are in [performance](past-benchmark-runs.md). Those here are
single runs with 4 cores a node on a shared machine, and some are shortened.

## The first collapse

A 4/3 cut with groups of 5 costs about 47% of all names (by arithmetic), so each node is left wanting tens of thousands that it
cannot reach. Each asked its replicas every 200 ms, with no bound, and claims queued behind those questions. Sessions and users asked
again whenever their monitor fired, while the last request still waited. With a bound on look-ups and one request at a time the cluster
came back, but replicas took 20-25 s to agree, and some signals 7 s to arrive.

## Waiting was the storm

We had put the 20 s down to repair. A profile in slices of 2 s showed the store's thread at a fifth of a core after the heal, and the
collector and the compiler at 1.5. **During the cut the heap grew from 300 to 1,300 MB.** Some 150,000 processes a node waited for a
name, each with a call, a monitor, their timers and a look-up, all made anew every 4 to 10 s and living just long enough to be copied.

The same waiting explains the late signals. A process with a message in a lobby was held at every send to a remote pid, until that node
had said whether the pid held the name. A user whose sessions were elsewhere thus stood behind the names' backlog with its `Gap` unsent.
We found that by reading, and saw the blocking in the profile; we did not trace one late signal. It fits that on many machines only the runs
with an earlier death, which parts users from their sessions, were late.

| Option | |
| --- | --- |
| Longer timeouts, slower retries | Less churn, but as much memory and a slower return. Not built |
| One request for each node instead of each process | Changes the chat's protocol, and helps no other application. Not built |
| **`Kept.reach()`: wait with nothing to send** | Chosen. A waiter whose group is cut off rests in a list, with no timer and no look-up |
| **A kept pid's number shows five bits of its name's hash** | Chosen. A sender can tell without asking that a session is not the room |

| `partition` | replicas agree | last signal | rooms live after the heal | bystanders' worst second |
| --- | --- | --- | --- | --- |
| before | 21.3 s | 4.4 s | 14.0 s | 6,029 ms |
| `reach()`, and no needless holding | 9.2 | 3.7 | 6.5 | 819 |
| and [a cheaper store](healing-under-load.md), packed claims, burials in slices | 1.4 | 3.6 | 5.8 | 220 |

`node-death` went from 6.0 to 5.0 s with the first step, and to 4.7 with the second.

## At what pace?

- **Repair first.** For 3 s after a heal only 2,500 waiters a second return. That delays the chat, on purpose: P4 is a promise, and its return is not.
- **A fixed window was wrong both ways.** With 1,024 in flight, a zone of 120 machines took 10-17 s to return, on 1.7 of its 4 cores: round trips were
  the limit. The window now doubles while a worker is at hand within 20 ms, and halves under a backlog. On one machine a lone zone's 167,000
  sessions then return in 0.8 s. We could not add latency there.
- **39,000 holders die at once** at a cut. Burying them in slices that double every 120 ms cut the worst second from 819 to 220 ms, with other changes. On
  *two* cores a node the last signal then came after 4.86 s; doubling every 60 ms, after **5.35 s**, since the flood delayed the other signals. Now
  burials take what time the workers have to spare, for half a second: 4.75 and 4.85 s. So half the cores is about the limit for P2.
- The same slices for a lost node's signals made them 0.2 s later, and the worst second no better. [Both losers](../experiments/pacing-signals) are kept.

## The worst second is the collector's

A survivor of `node-death` gains some 50 MB of new processes in a second, and a young collection must copy them, then or a few seconds later.

| `node-death` | recovery | bystanders' worst second |
| --- | --- | --- |
| G1 (chosen) | 4.5-5.2 s | 96-221 ms |
| G1, goal 20 ms, young at least 184 MB | 5.0 | 128 |
| G1, goal 15 ms, young down to 20 MB: pauses of 15-25 ms, ten a second | 5.9 | 97 |
| generational Shenandoah | 6.1 | 285 |
| ZGC | 8.7 | 1,180 |

None comes near 20 ms. That would take short pauses and a recovery slow enough to leave cores free, and 5 s would then be missed.
What did help: by default G1 copied those objects again at each collection, which meant pauses of 100 ms for minutes. Now they are promoted at the second.

## On one core

With a quarter of the cores, calm already fills the node, and `partition` did not come back even 30 s after the last post. A smaller copy of that run had
345,000 summonses on one node's heap, and three times as many wards as it should. Three things fed each other:

- Every seat of a group told the heirs of every orphan, once a second. Now only the first word is sent at full speed. Our first version of that
  rule slowed the recovery from a *second* death from 3.4 to 4.7 s, which `bin/verify names` caught.
- A claim's 4.8 s ran from when it was queued, so in a long queue each went out just in time to be withdrawn. For a kept process they now run from when it is sent.
- Waiters were let in at 5,000 a second however few were served.

We changed all three at once. In one run since, every room was live again 32 s after the heal, 27 s of them without posts. **The time limits do not hold there:**
signals took up to 17 s and replicas 30 s, and 223 deliveries count as lost. Where we traced such losses, the session had closed before its late signal came.

## Wrong guesses

- We expected the late signals to be a first signal plus the 4 s that a monitor waits for a name. But that monitor's end tells a session nothing.
- One node trailed the others at 1.1 cores, and we looked for a saturated thread. Other programs had its cores. Look at each node's CPU before believing a mean.
- The compiler takes up to 1.4 cores in a recovery, as code that calm never ran is met. Forbidding uncommon traps made recovery slower (16.8 s against 15.4 on a
  slow machine), and one compiler thread fewer changed nothing (4.70 and 4.69 s against 4.82 and 4.68).
