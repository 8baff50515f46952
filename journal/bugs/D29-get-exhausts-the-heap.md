# D29. `get` of a large map runs the node out of memory

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** `bin/troupe get KEY --limit 1` of a map with 6,000 values of 100 KB ended the node that was asked, in two runs of two.

**Cause.** It gathered 10,000 rows more than the limit, for the sake of counters with many writers, and had no bound on their bytes.

**Fix.** It stops with the slice that brings it to 8 MiB, and says that there is more.

**Test.** `ReadsTest.aGlimpseOfLargeValuesReadsOnlyAFewMegabytes` failed without the fix. The review's story on real nodes now passes.

**What failed on the way.** Nothing.

**Cost.** Of large values, `get` shows fewer entries than its limit.
