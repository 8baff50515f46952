# N2525. Names that have ended leave grants in the heap

**Found by** a model's soak of the chat on five real nodes.

**How it showed.** The live `Grant`s went from 30,000 at minute 20 to 74,000 at minute 55, while the running rooms stayed level.

**Cause.** Names share equal grants through a map, which was cleared only at 4,096 entries for each shard. That is two million, or about 250 MB, whatever the heap.

**Fix.** The map is cleared once it has 16 entries more than the shard has names.

**Cost.** None was measured. A shard with few names shares a little less. The soak was not run again.

**Test.** `GrantsTest`.
