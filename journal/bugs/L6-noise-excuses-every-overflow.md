# L6. A little noise makes the audit excuse every overflow and every refused post of a run

**Found by** the search for bugs at `fd9fed19`, under the benchmark's load.

**How it showed.** `above_capacity_in_calm` was true in runs with 45% to 63% of the cores busy, and one of them passed with three overflows.

**Cause.** A node that used one whole core with a p99 over 10 ms counted as above capacity, however many cores it had.

**Fix.** Only cores that are 75% busy count. The audit is thereby stricter in every case.

**Test.** `FiguresTest#noiseOnHalfIdleCoresExplainsNeither`. `slowDeliveriesOnIdleNodesAreNotOverload` had the old rule as a row, and now has the new one.

**What failed on the way.** Nothing.

**Cost.** A run that one busy thread holds back now fails on its refusals, where it was excused. So may full-size runs that passed before; [some were run again](../past-benchmark-runs.md).

**Review.** By reading only: a clause that excused runs is gone and none was added, so the audit is at least as strict. The row of `FiguresTest` that changed now demands more.
