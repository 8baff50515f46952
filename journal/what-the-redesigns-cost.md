# What the redesigns cost the main job

**Problem.** [Against `54a85b3e`](checking-the-redesigns.md#what-the-main-job-lost), the bystanders' worst second after a death had gone from 285 to 950 ms, a post in calm took 15% more CPU, and a recovery 6% longer.

## Each suspect alone

`node-death` for 19 s on 24 quiet cores, one run each. The two runs without the read failed their audits, as a user then ignores its notes. They only show a ceiling.

| | the recovery's four seconds: bystanders' p99, ms | bystanders refused | recovery, s |
| --- | --- | --- | --- |
| `54a85b3e` | 259, 264, 385, 76 | 0 | 6.1 |
| After the redesigns | 514, 414, 477, 578 | 611 | 6.7 |
| A reader's deadline of 4.5 s | 432, 569, 1,024, 1,196 | 2,608 | 6.0 |
| No door and no pace | 430, 401, 483, 57 | 0 | 6.2 |
| No read of notes at a user's start | 365, 272, 676, 10 | 464 | 6.1 |
| Neither | 377, 266, 379, 9 | 0 | 6.1 |

So the door makes the worst seconds ([L211](bugs/L211-the-door-refuses-bystanders-in-a-recovery.md)), the notes add about 100 ms, and the deadline is innocent.

## Telling a recovery from an overload

| Option | |
| --- | --- |
| Never refuse below the usual rate | Not built. Retries for the dead node's rooms make the rate four times the usual, as a surge does |
| A long patience for 10 s after a death | Not built. It misses drains, heals and noisy hosts |
| Close only after half a second | Not built. At three times the capacity that is 1.5 s of backlog |
| Late means 40 ms with 2,048 requests behind the probe, or else 500 ms | Through sockets a surge went unrefused for 3 s, and the p99 was 1.7 s |
| **The same with 1,024** | A node at its capacity has that many in 12 ms, or in 130 through sockets. One run there had a p99 of 373 ms and was calm after 4 s, but the machine was quicker and carried 59,000 of 60,000 |

## Whom the notes held up

**Wrong guess: the reads fill the live lane.** The ledgers showed that posts with a cached route were as quick as before. Only a node's first post to each room was slower, by about twice, and that is a fifth of all posts. It waits for a look-up.
A count of the names' tasks then showed 4,000 users becoming ready in half a second, each as a *live* task, while live tasks waited 26 to 103 ms on average. A resource that nothing live waits for now becomes ready in recovery's queue.

The profile also showed an older stall: a sender woke the names' thread while it held the lobby's lock, and that thread at once wanted the lock. It no longer takes it. By itself that showed no gain, in one run.

## Afterwards

On quiet cores, with a crowd of 2,048. The calm runs were side by side, and then swapped their cores.

| | `54a85b3e` | With these changes |
| --- | --- | --- |
| `node-death`: bystanders' worst second, ms | 385, 317 | 541, 399 |
| Its bystanders refused | 0, 0 | 0, 0 |
| Its recovery, s | 6.1, 5.7 | 6.2, 6.3 |
| Its cores a node before the kill | 1.23, 1.17 | 1.34, 1.36 |
| `steady` at 500,000: µs of CPU for a post | 46.8, 51.9 | 45.3, 53.1 |
| Its heap for a process, bytes | 1,547, 1,531 | 1,617, 1,617 |

**The 15% in calm was mostly the host's drift:** one tree differs by that much between runs, and side by side the two are level. Smaller clusters on the same cores at once gave +4.6% before these changes and +1.8% after.
A profile has 0.5% for the look at a pause in each turn, 0.4% for the benchmark's retries and 0.35% for a topic's pace. The outbox does not show.
Of the heap, about 45 bytes are [keys](bugs/T210-an-eviction-forgets-a-key.md) and [left rooms](bugs/L212-the-benchmarks-clients-forget-rooms-that-they-left.md).

`shapes/overload` then carried 917,000 at a p99 of 79 ms, and was calm after 1 s, in one run.

**Not undone:** what the notes cost. Without them `node-death` took 1.17 cores before the kill, twice, so its 20 changes a second cost about 0.15 cores in saves.
The next step for bystanders is to keep their look-ups out of the conversation that carries a recovery's claims, or to learn a route from the node's relay.

## All together

`54a85b3e` against `61bcc195`, in turn on a quiet machine of 32 cores. The second has the door's fixes and [the first mended accidents](accidents-on-a-posts-way.md). Calm is `steady` at 500,000 on 12 cores, and the death is `node-death` on 24. Every audit passed.

| | `54a85b3e` | `61bcc195` |
| --- | --- | --- |
| calm, µs a post | 47.6, 45.8, 42.8 | 38.6, 40.6, 36.9 |
| calm p99, ms | 4.6, 4.4, 4.3 | 3.8, 4.0, 4.0 |
| sign-in p99, ms | 4.3, 3.8, 4.4 | 3.7, 3.8, 6.1 |
| heap, bytes a process | 1,547, 1,545, 1,545 | 1,611, 1,628, 1,629 |
| recovery, s | 6.5, 6.3, 6.0 | 6.0, 6.2, 5.8 |
| bystanders' worst second, ms | 319, 319, 324 | 319, 395, 322 |
| signalled misses | 5, 3, 0 | 0, 0, 10 |

The gain includes a change to the benchmark's own sending. Posts are kept in memory in both. `bin/verify deadlines` passed its 25 tests there.

One thing got worse and is not traced: the marked test of [L3](bugs/L3-a-recovery-takes-longer-than-ten-seconds.md) stops at its first needless suspensions, and counts 469 of them where it counted 1.
