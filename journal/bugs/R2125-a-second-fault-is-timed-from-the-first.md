# R2125. The audit times a second fault's signal from the first

**Found by** `every-fault-in-a-surge --durable` at `b0d5a41c`, which failed with 7,017 signals that took over 5 s. Nothing was lost. A run at `442f29ed4` on eight cores had 7,024, and every one was read.

**Cause.** The audit was wrong, and the product was in time. `Explanations.certainCause` took it that a kill of a room's first node must have ended each stretch that ends within 10 s. But since [a death is a move](../a-death-as-a-move.md), a durable room may go on elsewhere with no signal.

All 7,024 were `NAME_LOST`, between 15.08 and 15.37 s, just after node 0's pause of 13 to 15 s. They were in 346 of the 1,800 rooms of node 3, which was killed at 8 s. That is about the fifth that would have moved to node 0.

| The client | Cases |
| --- | --- |
| Had got a post made over 1 s after the kill, and lacked none | 2,113 |
| Had got no such post, and lacked none | 3,978 |
| Had got no such post, and lacked one that was sent at most 2.3 s before the signal | 933 |

**Fix.** A kill stays the certain cause unless all of this holds: posts are durable, a later fault is felt, and the stretch either got a post that was due over 1 s after the kill or ended in `NAME_LOST`, which no dead node sends. The signal is then judged as the later fault's. `DeliveryAudit` is unchanged, so a post that is missed for 5 s with no signal is still a violation.

The failed run's ledgers pass with it. So did one new run, in which the former rule counts 7,023, again all `NAME_LOST`.

**What it cannot see.** A ledger does not say whether `NAME_LOST` was about the room or the user's process. So a room that has not come back, and in which no post is accepted, could hide behind its user's lost name in a second fault.

**Test.** `SecondFaultCheckTest`. Its four cases that must pass the audit failed before. Its eight that must not pass it are caught before and after.
