# R2125. The audit may time a second fault's signal from the first

**Found by** `every-fault-in-a-surge --durable` at `b0d5a41c`, which failed with 7,017 signals that took over 5 s. Nothing was lost. **Open, and it has no test.**

**Probable cause,** read from the first finding and the code; the run's ledgers were not read. Room 39 began on node 3, which was killed at 8 s. A client on node 4 was live until `NAME_LOST` at 15.2 s. Only a living owner sends that, and node 0 had just woken from a pause of 13 to 15 s. So the room had moved to node 0, and since [a death is a move](../a-death-as-a-move.md) the client had not been told. `Explanations.certainCause` still takes it that a kill of the room's first node must have ended a stretch that ends within 10 s, and so counts 7.2 s.

That does not show that the other 7,016 are of this kind, nor that this client missed no post for 5 s, which gives the same finding. The run also lacked the fixes of [R2123](R2123-a-starved-node-notices-a-silence-late.md) and [R2124](R2124-a-late-relay-waits-for-the-next-owner.md).

**Not fixed.** The audit is unchanged and the run counts as failed. A kill should be no certain cause of `NAME_LOST` if posts are durable, while a post that is missed for 5 s must stay a violation. Give the two findings different texts first, and run it again.
