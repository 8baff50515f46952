# D34. A node that is restarted with a much smaller heap dies at every start

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** A node with 250,000 elements of 1.5 KB was stopped, and started with 256 MB of heap in place of 4 GB. It ran out of direct memory at each start. Nothing was lost.

**Cause.** Opening a store put all rows of its log into memory, whatever the budget.

**Fix.** Once the replay is 4 MiB beyond the budget, it only notes the dots of further rows (`Overflow`). A second pass over the log moves those that are live to the table, in commits of about 2 MiB.

**Test.** `LessMemoryTest`, with rows that are displaced and removed, and a pass that is cut short. Two of its three tests failed without the fix; the third guards against rows that come back. In the review's story on real nodes, the node now starts.

**What failed on the way.** The first form took time quadratic in the displaced rows of a shard. A model review of the fix saw a start of 150 s with 600,000 elements. `OverflowTest` failed with that form; the story was not run again.

**Cost.** That first start reads the log twice, and writes the rows again. Other starts are as before.
