# L2608. Runs that failed and were never traced

**Found by** a model's reading of the journal.

**How it shows.** Each of these was seen once or twice, and put down to a busy host, the benchmark or nothing. The first rows may hide a loss or a wrong answer.

| What was seen | Where |
| --- | --- |
| A hole in the messages of `RestartDrillTest`. Two runs of the chat lacked two `left`, and had 26 gaps | [Passes](../passes-after-3cbd999b.md) |
| Four missed deliveries in `dense-death`, seeds 107454 and 2519669 | [The gate](../the-gate-with-durable-posts.md) |
| Repeats and missed deliveries in runs 4, 6 and 7 on thirty machines, and stored posts in no ledger | [Where the time goes](../where-the-time-goes.md), [with volumes](../thirty-machines-with-volumes.md) |
| Lost deliveries, gaps and repeats in the first runs on thirty machines, whose ledgers are gone | [L763](L763-thirty-machines-counted-losses.md) |
| `NO_CONNECTION` with no cause, wrong watchers of presence, and late signals on a node that had its cores | [Runs 12 to 15](../thirty-machines-for-the-release.md) |
| 970,245 `NAME_LOST` with no event in `empty-return-past`. A stall of 3 s with idle cores in `flood`. Late refusals in `zone` and `five` | [The gate](../the-gate-at-the-release.md) |
| No save or post for 26 s after two lost disks. A reminder that came 39 s late | [An earlier check](../an-earlier-last-check.md) |
| Half of the agreed reads failed beside one failing disk and one dead node. `status` was well while two wiped disks were not handed over. `remindEvery` may fire twice | [Passes](../passes-after-3cbd999b.md) |
| A read of shared state got no answer from one home after an upgrade | [The journal's files](../the-journals-own-files.md) |
| The simulator's seeds `membership` 63000291, `logs` 4102394 and 4101680, and `records` 569303195622 failed | [The last check](../the-last-check.md) |
| At `887cc58b`, the library's checker with seed 482113 had six writes of shared state refused or unknown, two of them just after a cold start. Other checks shared the disk. The same seed then passed. On `3d128684`, beside a build, it had one such write and a late link | |
| The chat's checker had a count of connections that was over 3 s late, and a rest after flapping links (730519); sign-ins of 11 s beside a fault (611842); and four rules broken (618344) | |
| `partition` takes 10 s from the heal, and took 5. `five` once lost 1.9 million names before its warm-up, on a very busy host | [The gate](../the-gate-beside-a-neighbour.md) |

**Cause.** Not known.

**Why it is open.** Each must first be repeated, with its ledgers kept.

**Test.** None.
