# N56. Kept processes whose node dies just after the ledger revived them stay down for 70 s

**Found by** the outside checker on real nodes (seed 10101), and then by a model review's directed run.

**How it showed.** Five nodes were restarted, and all 100 kept processes ran again. One node was killed 3 s later. Its 14 processes stayed down for 70.5 s, until that node was removed.

**Cause.** A process that runs on the ledger's word is [on probation](../keeping-a-process-stopped.md) until a review, which needs 5 s and calm. Until then its replicas knew no more of it than before the revival,
so they waited for calm once more. The loss also put off the reviews on the other nodes, whose processes a drain or a second loss would have stranded too.

**Fix.** The holder tells the replicas of the revival at once (`NOTE_REVIVAL`), and they remember it as `FADED`. If a majority does, the next holder reads the ledger without waiting for calm.
It runs the process only if the ledger agrees, and again on probation. The note is ordered against a stop as an affirmation is: only a valid holder sends it, about a grant that it has already, and a stop clears a majority.

**Test.** `LostAfterARevivalTest`. Its stories of a loss and of a drain failed without the fix. The third, and `KeepingStoriesTest#norDoesSuchAProcessOutliveItsNode`, show that a stopped process stays down.
In the review's run the processes now ran again after 3.1 s.

**What failed on the way.** Alone, the fix left 5 of the 14 down for 8 s, since their reads waited for the dead node. [N53](N53-a-leave-beside-a-stop-keeps-a-process-down.md) cured that.
To make the replicas *sure* at once was not built: a process that a stale ledger had brought back would then outlive its node for good.

**Cost.** One more plea to each replica for each revival from the ledger. The wire has version 4, since earlier builds cannot read that plea.

**Simulated.** 60 seeds each of `keeping`, `names` and `resources` showed no violation of safety. `resources` 56037 (five nodes) missed the check of progress, with a name for which no revival was ever noted:
calm came only 45 s after the heal, and the resource may then need its name for 20 s of the 15 that were left.
