# What is left of a node for its recovery

**The problem.** At `9cbbb447`, `zone-loss` and `dense-death` failed their audits, and a lost zone took far longer than its target of 8 s ([L3](bugs/L3-a-recovery-takes-longer-than-ten-seconds.md)).

## Where the time goes
A survivor of `zone-loss` has 3 cores and gains 83,000 sessions. These are its core-seconds from 3 to 14 s after the deaths, by a profile at `9cbbb447`.

| | core-seconds, of 29 |
| --- | --- |
| Turns of recovery and of signals | 3.6 |
| Sockets, on the workers and the network's thread | 3.6 |
| All other work of the workers | 6.4 |
| Shared state | 4.2 |
| The log, and names | 3.7 |
| The compilers | 3.5 |
| The benchmark's own threads | 1.9 |
| The collector, the watchdog and timers | about 2 |

**The recovery gets what the calm load leaves.** That load takes 2.15 of the 3 cores, mostly in packets, wake-ups and syncs, which do not shrink when the node is full. Linux serves those light threads first, so three workers together got 1.2 cores.
A lost session costs about 145 µs in all, and no step has a tenth of that. Among only three nodes of 4 cores, with 1.6 in use in calm, the same 83,000 sessions were back after 6.4 s.

In `dense-death` the network's one loop used 4.3 of 8 s, on workers that were often without a core. Half of that went to attachments, fetches and the fan-out of heads. Posts and the door's probe waited behind them.

## What was built
| change | what it gained |
| --- | --- |
| The door [no longer refuses usual traffic](refusing-at-the-door.md#usual-traffic) | By itself, failed posts fell from 3,242 to 25 in `zone-loss`, which passed in 13.6 s. `dense-death` still failed, on a noisy host |
| **Attachments, fetches and heads are handled on the workers** | The loop of a dense node used 0.41 of a core instead of 0.54, while it carried about twice the posts. That run had the other changes too |
| **A reader that has reached its feed's head is live.** A user's second and third sessions share the first one's page, and each used to fetch again for an empty one | By counting, one round trip for a user's room instead of two. Not timed by itself |

## At full size
Single runs on 32 cores, with a profiler and a shortened calm after the fault. None lost a delivery. **The later runs also had some of the trials below, which are not in the product.**

| | trials | all live, s | worst second, ms | failed posts | audit |
| --- | --- | --- | --- | --- | --- |
| `dense-death` at `9cbbb447` | | 10.2 | 9,568 | 71,539 | **fails**: 58,708 retried posts, 1 failed |
| `dense-death` | A, B, C | 9.9 | 594 | 7 | passes |
| `zone-loss` at `9cbbb447` | | 13.4 | 8,585 | 3,242 | **fails**: 16,960 retried posts, 2 failed, 2 late gaps |
| `zone-loss`, on a starved host | B, C, D | 12.9 | 1,884 | 26 | **fails**: 10 retried posts |
| `zone-loss`, on a more starved host | A, B, C, D | 14.5 | 3,850 | 929 | **fails**: 14 late gaps |
| `node-death` | A, B, C | 4.56 | 84 | 0 | passes |

## Trials that were not taken
- **A. The turns that a deferred task sets off follow it at once,** on its worker, for up to 3 ms. That spares the shared queue and the mailbox. Live work on that worker waits meanwhile.
- **B. Presence waits** while a crowd signs in.
- **C. The watchdog looks every 4 ms** in a long recovery, and not every millisecond. Its CPU fell from 0.06 to 0.02 of a core, and on a dense node from 0.12. A handler that blocks is found later.
- **D. Busy workers leave the sockets alone for longer** in a long recovery: 1.5 ms above, 5 ms below.
- **E. 8,192 sign-ins at a time,** instead of 2,048.

Runs differ too much to compare, so we gave each survivor of one run another variant. Four nodes had 2 cores and 50,000 users each. The cells are the seconds until that node's clients were live.

| run | first survivor | second | third |
| --- | --- | --- | --- |
| 1 | unchanged 8.35 | A 8.64 | C and D **12.42** |
| 2 | B 10.10 | unchanged 9.85 | A 8.11 |
| 3, with cheaper joins | E 7.10 | A 7.38 | unchanged 7.88 |
| 4, with cheaper joins | unchanged 9.25 | E 8.88 | B 7.97 |

A won two of three, E both of two, and B one of two. A and E may each be worth half a second, which is within what equal nodes differ by. The comparison at full size that would decide it was not made, so none is in the product.
[The patches](../experiments/finishing-a-recovery) fit `0d5451cd`. `switches.patch` has all five as they were measured, behind the properties `z.direct`, `z.presence`, `z.dog`, `z.loops` and `z.window`. The other two are A and B in a form that could be merged.

## Wrong guesses
- We expected fewer, larger packets to free a tenth of a core. At 5 ms the recovery took three quarters longer after the silence, and the workers slept more. So round trips bound it too.
- A queue of recovery for each worker showed no gain, together with B, C and D: the deliveries of each second were the same as without.
- The benchmark's ledger takes 2% of a recovery, and we blamed shared cache lines. Padding its buffers changed nothing.

## Not built
- Relays that attach in lists. The survivors' own readers are nearly all live again after 4.5 s on a dense node, and after 6 s in a lost zone. The sign-ins take the rest.
- A first post that uses its relay's owner, a queue of their own for live look-ups, and several supervisors of sessions. The names' thread and the supervisor take 3 to 5% each.
- A lease that ends early. No silent death gives [proof](recovering-names-in-bulk.md#what-was-not-built).

`tight`, `bad-evening`, `two-deaths`, the drill of names, and durable posts were not run for this page.

## Review
A separate model review read the two changes to topics and the fix of [N412](bugs/N412-a-cut-after-last-sends-makes-a-signal-late.md), and found no bug. It judged N412's changed test as strict on the deadline.
