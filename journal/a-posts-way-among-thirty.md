# A post's way among thirty nodes

**Problem.** Thirty machines were bound by CPU. Outside the store, a node's workers took 1.28 cores, the network's loop 0.52, names 0.20 and the machines' tunnel 1.26. The aims were 0.8, 0.3, 0.05 and 0.6. Only that for names was met: run 9 had 1.20, 0.44, 0.04 and about 0.75. A node then sent 37 MB a second in 6,200 packets, and had sent 43.

*Small runs* had four nodes of two cores with 3,500 posts a second each, on a shared virtual Xeon that was otherwise overloaded. Its speed drifts by over 5%, so their figures are frames of a sampled profile, or variants side by side as nodes of one cluster. Each ran once. Runs 7 to 9 are those [on thirty machines](where-the-time-goes.md). They were on different hosts, so run 7's profile is scaled to give the benchmark's own recorder the time of run 8.

## What a post sends

Eight nodes at `d9cf6ba9` had a 32nd of their frames counted by caller. The text is 120 bytes.

| | Frames a post | Bytes of each | Bytes a post | Now, by reading |
| --- | --- | --- | --- | --- |
| The request | 1.04 | 277 | 289 | The same, and a tenth of an answer if it is entrusted |
| Commits, with those of memberships | 2.5 | 484 | 1,213 | The log's own matter |
| Their answers | 2.5 | 49 | 120 | |
| A frame to each relay | 2.9, and about 7 among thirty | 231 | 664 | 203 each |
| The receipt | 0.87 | 30 | 26 | |
| Look-ups | 0.26 | 72 | 19 | Almost none |
| Presence, member lists, repair and probes | 0.9 | | 180 | |

There was no credit or acknowledgement to remove: a stream acknowledges in a status of 61 bytes that opens each packet. Of a frame's 203 bytes, 159 are the post and 23 its key, which readers get.

A regression over run 7's seconds gave the tunnel 5.4 ms for each MB, 58 µs for each packet, and 0.4 cores that follow neither. A packet also costs the JVM 33 µs. So 28 bytes less in each frame should gain 0.02 to 0.04 cores, and a beat of 10 ms in place of 5 about 0.27. The beat doubles only when cores are short, since it adds 10 ms to a post.

**Not built: one frame for many rooms, and a receipt that rides on the delivery.** A packet is that frame already, and the two would save 5 and 30 bytes.

## No look-up for a request

A third of all posts were their node's first to that room. Each asked a replica and the holder, watched the process, and left a binding, which a move must recall and a death fires.

| Option | |
| --- | --- |
| Ask the relay's node, and no replica | It saves one of the two questions, and none of the state |
| Bind when the relay attaches | Half a million bindings and watches on each node, most never used |
| The owner's node forwards what it cannot deliver | A later message could overtake it after a move |
| **Entrust it: that node delivers at once, or returns it** | Until the answer, the request stays first in its sender's outbox, as during a look-up. So no promise changes |

The owner's node finds the entity through a binding of its own, which it makes when the entity starts. A node looks a topic's entity up after 16 requests, when that has become cheaper.

| Cores of a node | Names' thread | Searching, on other threads | Entrusting, beyond a send by a binding |
| --- | --- | --- | --- |
| Small runs, before; after | 0.039; 0.006 | 0.014; 0.001 | 0; 0.02 |
| Run 7; run 8 | 0.21; 0.047 | 0.07; under 0.01 | 0; about 0.08 |

Later sends to the name do not even search until the answer, so that none holds a binding that a move must recall. We planted the opposite, and no story that we wrote caught it: the outbox keeps the order by itself.

It also spares those posts two round trips. A request to an entity that sleeps takes one more. Half of the new cost is the outbox, which was made for rare waits.

## Frames in rounds

A packet's frames now go to the workers 16 at a time, and a round reads one link of all their chains of references at once.

**Wrong guess: that this would halve the relays' time.** From run 7 to run 8 they took 0.116 and 0.123 cores, and small runs showed no gain either. A frame touches about 25 cache lines in a microsecond, so its misses overlapped already. What was gained is in picking tasks, 0.067 to 0.053, with fewer look-ups too.

## Packets

A quarter of run 7's packets left off the beat, by the samples of `tcp_sendmsg`. Each of 29 streams left it every 3 s to measure its rate, and after each slow tick. Now that interval grows with the beat, and it takes three slow ticks. Sends off the beat fell from 0.024 cores to 0.002.

From 15 streams on the beat, the loop reads its sockets five times a beat, and no longer for each packet. Small runs had a beat of 0.5 ms with a phase for each node, which gives the packets of thirty.

| Side by side | The node without compilers, cores | The loop | Sleeping and waking |
| --- | --- | --- | --- |
| Workers serve the loop | 1.035 | 0.298 | 0.111 |
| That, and names and state nap for 2 ms | 1.032 | 0.283 | 0.107 |
| Naps, and the loop on its own thread, as on thirty | 1.067 | 0.299 | 0.123 |
| **Naps, and rounds of 1 ms** | 0.990 | 0.218 | 0.091 |

That flatters the rounds, since they also halved that node's sends. From run 7 to run 8 the loop fell from 0.51 to 0.45 cores with all of the above. The naps gain next to nothing at this size. They are kept for thirty, where waking those two threads took 0.06.

## Waking a worker

A worker is a virtual thread. In a bare test, waking one cost 44 to 80 µs of CPU, and waking a platform thread 15 to 20. The JVM's pool wakes further carriers, and scans its queues. So on a busy node the lower half of the workers sleep in `sem_wait`, which keeps their carriers. That ends as soon as any virtual thread lacks one.

| Side by side, with three workers | The node without compilers, cores | The pool's own frames |
| --- | --- | --- |
| Workers serve the loop | 1.009 | 0.022 |
| **The same, and they keep their carriers** | 0.998 | 0.009 |
| The loop reads in rounds on its own thread | 1.023 | 0.055 |
| **The same, and they keep their carriers** | 0.987 | 0.012 |

Where workers serve the loop, the first sleeper had kept its carrier already.

## Smaller steps

Run 9 had all of this page but the kept carriers. Its figures are not scaled, and its hosts ran the recorder 15% faster.

| Step | Its frames among thirty, in cores before and after |
| --- | --- |
| A revision outdates a 64th of a shard's copies, so fewer deliveries look up their user | 0.050; 0.036 |
| A light message carries its weight | 0.080; 0.064 for all of a message's arrival |
| A topic looks for paused relays only if it has had one | 0.008; 0 |
| A key is two strings, and no record | 0.008; 0.005 to encode it |
| A steady trickle of sign-ins wakes no second worker | 0.023; 0 in the wakers |
| Names and state nap | 0.026; 0.012 in the loop's wake-ups of protocols |

The weight first took two more bytes. That failed `DoorTest`, in which a congested stream and the door's bound are within 2% of each other. It now rides in the header.

## Admission and the heap

**No further check was deleted.** The gateway decides by delay and the owner by bytes in flight. `Limit` lists the ten other causes of a refusal, and a node now logs which has applied. Two pace a topic by its readers, and the rest bound a queue or a table. We deleted the one that seemed redundant, for paused relays, and two tests of `OverloadTest` failed: `Pace` ignores a node that stands still, and must. The others have tests of their own, and were not tried.

An owner could [stay closed](bugs/T1791-an-owner-stays-closed-after-a-slow-spell.md) after a slow spell, and a starved node [replaced workers](bugs/R1790-a-worker-at-a-brief-lock-is-replaced.md) that only waited for a lock. Signals still share the live lane with the messages that they must follow, so O4 and W855 stay open.

The heap's shares now sum to 98%, with each port for strangers counted once. For that, four tables got less, and a cache that lies outside the heap left the list. The application's own processes still come on top, so that sum prevents no full heap by itself.

[Above capacity](above-capacity.md) has what followed.

## What stands in the way

- **The profile is flat.** Of run 8's 1.31 cores of workers, 0.13 are the benchmark's, about 0.25 sign-ins and joins, and 0.17 the JVM's pool. The rest is 55 µs for a post with 19.5 deliveries, in steps of under 0.03 cores. Each runs a few times in a row, on cold code and objects.
- **A post's 60 ms on thirty machines are mostly its commit.** A stream's round trip was 13.6 ms. A commit took 15 ms at the quickest and 68 on average, by the bytes in flight. A bare echo's p99 was 14 to 28 ms, so those machines cannot show a p99 of 25.
- **Posts in memory are no nearer to 1.5 times Pekko's capacity.** Two nodes of 4 cores took 900,000 messages a second each on 2.38 cores, or 30 µs a post. The benchmark's own share is a fifth, and no step of the library has over 0.06 cores by itself. The target needs about 20 µs. In single short runs at full size, both systems carried 1.85 of 1.9 million, and neither had a p99 of 10 ms at 1.3.
- **The gate's `busy` takes 74 µs a post at a p99 of 20 ms,** where 55 and 15 are wanted. Its workers fell from 1.26 to 1.15 cores, and the log takes 0.93.
- **Threads wait beside idle cores** because a virtual core takes 35 to 50 µs to wake, or so we infer from the test above. Only fewer wake-ups help.

## Two failures on saturated cores, both open

- **`FaultRunTest` failed in two runs of the suite,** at `0c33b1f1` and `5aeb472c`. The nodes lacked a core for 95 and 96% of their time. In the second run, ready threads got about 20 ms in half a second, and no leader was elected. With less beside it, it passed once, starved for 29%. That points to O4. All three runs let workers keep their carriers, so none shows whether that makes starvation worse.
- **The outside checker's seed 1948 found a wrong reason** (PRO-2, 3 of 350, at `1a255caa`). A watcher got `NO_CONNECTION` in time, but no stream had ended. By reading, that is the stand-in of [N412](bugs/N412-a-cut-after-last-sends-makes-a-signal-late.md), which fires earlier by the stream's lag, so on a starved node it can overtake the true signal. It was not reproduced, and has no test.
