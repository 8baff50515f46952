# The gate with durable posts

Every run of [the gate's](../benchmarks/README.md#the-gate) rows while the members' records, the log's budgets and the new admission were built. Each was made once, the named rows with a fresh seed, on a quiet virtual machine of 32 cores (an EPYC). Single runs show a collapse or its end, but no small gain.

Unless a row says *plain*, each node had a profiler that sampled every 20 ms and an agent that read its queues. Their cost was not measured apart, and it counts towards "above capacity", which begins at cores that are 75% busy. The *wait* is how long all cores together waited for their host.

| Build | What it has |
| --- | --- |
| A, `7acdbd5a` | The members' records, on the old log |
| B, never merged | The first form of the log's budgets, with the old sign-in searches |
| C, `69ba7f56` | A and the log's budgets |
| D, `fa5703c0` | C, the new admission, and the fix of W1200 |
| E | `81d1f34f` merged with `86a3e407`: D, budgets for the retries of names, and a window for the sign-ins' reads |
| F, `9371b75e` | E, no pass over a new cluster's lists, and more of the store for reads |
| G | F, and a longer `retry_after` in a lasting overload |
| H, `f8bc3b07` | F, and the fix of W1201 |

## The runs

*Back* is the time from the fault until all are live. *Carried* is the share of the offered messages.

| Row | Build | Seed | Wait, s | Calm p99, ms | Cores | Carried | Back, s | Failed posts | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `four` | A | 8400364 | 156 | 1,761 | 4.6 | 101% | | 0 | **Fails:** 4,349 changes never answered, 9,681 unconfirmed, 19 slow sign-ins |
| `four` | B | 9542996 | 157 | 54 | 4.3 | 100% | | 0 | Passes |
| `four` | C | 512446 | 15 | 33 | 4.4 | 100% | | 0 | Passes |
| `five` | A | 11362357 | 878 | About 1,000 | 5 | | Never | | **Collapsed** at the death, and was stopped before its audit |
| `five` | C | 2975413 | 131 | 51 | 4.2 | 98% | 26.0 | 65,185 | **Fails:** 268,742 slow sign-ins, 191 changes never answered. Above capacity |
| `five` | D | 825138 | 2 | 34 | 3.8 | 99% | 18.5 | 17,373 | **Fails:** 1,432 slow sign-ins, 4,616 posts that timed out, 2 `rejoined` |
| `five` | F | 1124693 | 115 | 87 | 4.2 | 98% | 23.6 | 39,059 | **Fails:** 234,883 slow sign-ins, 12,773 posts set back, 4 unconfirmed changes, 3 `rejoined`, 4 timeouts in the warm-up |
| `five` | H | 4145769 | 36 | 44 | 3.8 | 99% | 19.3 | 15,009 | **Fails:** 3 slow sign-ins, 4,079 refused posts |
| `partition` | C | 483423 | 30 | 66 | 3.1 | 74% | 12.2 from the heal | 121,754 | **Fails:** 10,668 changes never answered. Above capacity |
| `zone` | C | 13536400 | 2 | 44 | 2.5 | 97% | 12.8 | 56 | **Fails:** 215 changes never answered. Above capacity |
| `dense-death` | D | 1563547 | 6 | 94 | 6.0 | **83%** | 17.6 | 1,386,913 | Passes, but above capacity |
| `dense-death` | G | 107454 | 102 | 1,221 | 6.0 | **82%** | 25.8 | 1,263,996 | **Fails:** 299,035 slow sign-ins, 4 missed deliveries. Above capacity |
| `quiet-rooms` | E | 831080 | 16 | 21 | 4.5 | 98% | 18.6 | 18,327 | Passes |
| `surge` | D | 2828338 | 82 | 44 | 5.3 | | | 725,747 | Passes. It accepts 89.7% of its best, and is calm after 6 s |
| `surge`, plain | G | 3795814 | 5 | 37 | 5.0 | | | 992,702 | **Fails:** 25 unconfirmed changes after the surge. It accepts 94.1%, and is calm after 18 s |
| `starved` | D | 16652506 | 19 | 33 | 4.2 | 100% | 0 from the end | 404 | Passes |
| `faults-in-a-surge` | E | 3013742 | 8 | | 1.5 | | 6.9 for the rooms | 2 | Passes |
| `bad-evening` | E | 7115225 | 9 | 49 | 2.4 | | 7.3 for the rooms | 15 | Passes |
| `death`, plain | E | 5254889 | 8 | 18 | 2.2 | 96% | 5.2 | 0 | Passes. The bystanders' worst second is 334 ms |
| `busy` | E | 2754787 | 0 | 41 | 2.9 | 100% | | 0 | Passes, at 89 µs a post |
| `everyday`, plain | E | 8489140 | 1 | 15 | 2.0 | 98% | | 0 | Passes |
| Seven small nodes of one core and three kills, plain | H | 1260 | 0 | 21 | 0.5 | 98% | 18.5 | 0 | Passes, after a set-up of 37 s |
| A crowd of 60,000 on six cores, plain | F | 4 | 0 | 19 | 1.2 | | | 0 | Passes. All are in after 5.4 s |
| The same | `b09d7e51` | 4 | 0 | 13 | 1.6 | | | 0 | Passes. All are in after 21.0 s |

No run that was audited repeated a delivery or told a gap, and none counted one as lost. One missed four, which are not traced. No room was read back.

## What limited each

- **The old log could not take the records.** With A, the set-up left 384 shards merging for the whole run, and a batch of the store took 44 ms. With the budgets it takes 1 ms.
- **Changes that were never answered** were W1200, and none was seen from D on.
- **`five` fails for being slow.** A death explains trouble for 10 s, and its recovery takes 18 to 26. With D, reads for catching up waited 4.9 s behind 12,000 others. F cut that to 0.2 s, and was no faster, on a busier host: a node still signed in only about 5,000 clients a second, with the store's one writing thread full and a core idle. In that run, 1,000 to 2,000 repairs also waited throughout the calm.
- **The calm p99 is the collector's.** A young collection takes 55 to 80 ms, about every 8 s.
- **Calm costs wake-ups.** The store's stages are busy 90% of the time at any of these rates, in batches of about 1 ms.
- **A pass over all keys** took 10% of the samples in `four`'s calm until F.

## What may be the benchmark's own

- **The surge's 18 s.** With D, refused posts came back for 10 s after the surge. With G the worst p99 was 101 ms from the fifth second on, as before the surge. But `calm_after_s` demands twice the calm p99 in every later second, and one with a collection exceeds that. The figure was left as it is.
- **The 4 missed deliveries** are **not traced.** The example's client has no entry at all for its room. That fits a client that an overloaded node had not saved within the 2 s before its kill, and whose user left the room at about that time: the audit learns of a lost position only from the room's next entry. The run was stopped before its read-back, and its ledgers are gone. A client that was never told of its room would look the same.
- **The clients share the nodes' cores.** In `five`'s collapse, their retries took 14% of the samples.

## The last runs

Each once, fresh seed, durable, plain (no profiler), on a quiet machine of 32 cores. Wait is how long all cores together waited for their host.

| Row | Build | Seed | Wait, s | Calm p99, ms | Cores | Carried | Back, s | Failed posts | Audit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `empty-return-past`, plain | `039949ff` | 14443873 | 234 | 67 | 3.2 | 98% | 27.7 | 67,736 | **Fails:** 89,923 signals took over 5 s (the last 5.9 s), and 2 changes were unconfirmed in calm. No collapse |
| `four`, plain | `db77cdbe` | 4551312 | **901** | 163 | 4.1 | 100% | | 0 | **Fails:** 2 changes were unconfirmed in calm. No post was refused or missed |
| `death`, plain | `db77cdbe` | 3737090 | 78 | 18 | 2.0 | 100% | 6.0 | 0 | Passes. The bystanders' worst second is 578 ms. The survivors alone had every post of all 100,002 rooms |
| `partition`, plain | `db77cdbe` | 10745870 | 125 | 74 | 2.9 | 74% | 9.9 from the heal | 125,667 | Passes, but above capacity |
| `everyday`, plain | `db77cdbe` | 6554604 | 1 | 17 | 1.6 | **97%** | | 0 | Passes. The gate demands 98%; nothing was refused, failed or missed, so the seed probably drew fewer posts |
| `busy`, plain | `db77cdbe` | 16581845 | 1 | 37 | 2.7 | 100% | | 0 | Passes, at 82 µs a post |
| `zone`, plain | `db77cdbe` | 14094153 | 2 | 47 | 2.4 | 97% | 14.0 | 290 | Passes |
| `five`, plain | `db77cdbe` | 297506 | 2 | 41 | 3.7 | 98% | 17.7 | 7,204 | **Fails:** 1 slow sign-in, which began 10.8 s after the death |
| `four`, plain, a second seed | `db77cdbe` | 5239857 | 82 | 36 | 4.1 | 100% | | 0 | Passes |
| `zone-in-repair`, plain | `db77cdbe` | 9477653 | 5 | | | | | | **Did not get through its set-up** in 240 s, with all 30 cores full, and was stopped |
| `zone-in-repair`, its set-up alone, profiled | `db77cdbe` | 9477653 | 49 | | | | | | **Stopped after 125 s.** No node had saved its memberships |
| The same, plain | `b09d7e51` | 9477653 | 12 | | | | | | Set up after 37.9 s, and stopped there |

**Thirty nodes of one core no longer get through their set-up.** The preload of memberships sets off a storm of leases, like W1201's, which its fix had ended on seven nodes. On the worst node, `Grantor.underWay` rose to 51,000 and `Grantor.revisions` to 125,000, and 2,000 to 3,800 entries stood in `Clerk.failed`. It sent 12 to 30 MB a second on the live lane, and workers kept a task waiting for 0.7 to 1 s. One `Warden` held 1,656 messages of 67 MB, about 40 KB each, and its node's streams ended as too slow. Leases and the decoding of held frames each took about a tenth of the samples, and the store was 25% busy. Whether `thirty.json`, with eight cores a node, is hit too was not run.

Not run on any build: `sick-machine`, `empty-return` without past memberships, `stadium`, `four-doubled`. No row was run twice on one build but `four`.
