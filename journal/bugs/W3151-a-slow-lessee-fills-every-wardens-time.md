# W3151. One slow lessee makes every warden slow

**Found by** a model's reading of the profiles of [a run on 120 machines](../slow-machines-among-thirty.md#120-machines). It is a cause of [L763](L763-thirty-machines-counted-losses.md).

**How it showed.** On the nodes that never caught up after a heal, the warden took 0.11 of the workers' 0.38 cores. It is urgent, so the sessions got the rest.

**Cause.** Beside a slow lessee a grantor has 300 to 660 requests that wait. At each message it asked of each whether it was met, which went through all the lessees that had long caught up. And a lessee whose lease has run out renews five times as often.

**Fix.** A request drops each lessee that has noted its revisions (`Debtors`).

**Test.** `DebtorsTest`. Without the dropping it has 120 left for 1.

**Cost.** None.
