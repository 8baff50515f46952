# D1430. On full cores, a dead node's seats are repaired too late

**Found by** `thirty.json` on thirty machines whose cores were full.

**How it showed.** 90 s after one node's death its shards were still being repaired, where the aim is 75 s. A zone then died, and all rooms went on running. But when the survivors later restarted alone and the eleven dead were declared down, 61 shards recorded a loss and waited for `accept-loss`. **One of them had lost 845 accepted posts.** A starved home had been passed over, and had not fetched them 110 s later, when the last of their three disks was gone.

**Cause.** [The samples](../heads-in-a-table.md#a-dead-nodes-seats-on-thirty-machines) show that the repairs of spares held all 512 places, so an heir fetched few names. A group takes no further step until its new home has all blocks. The 61 shards are probably those that so kept the first dead node beside two of the zone. That was not traced.

**What was tried.** A line for homes apart from spares cured the case above in the simulator, but [not on thirty machines](D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md). The simulator found further holes. [A patch](../../experiments/missed-commits-first/repairs.patch) has a rule and a story for each, which loses posts without it. **It is not applied:** nobody has tried to break it, and it has met neither the whole suite nor real nodes.

| What the passed-over home does meanwhile | Seconds from the death to the zone's | One line | Two lines, as today | The patch | The rule |
| --- | --- | --- | --- | --- | --- |
| Its spares wait for starved nodes | 90 | Lost | Kept | Kept | Homes have their own line |
| It fetches another shard from a starved node | 30 | Lost | Lost | Kept | A free place goes to the shard that holds fewest. By turns, the slowest came to hold all |
| It copies long histories as an heir, on a full link | 30 | Lost | Lost | Kept | A gap of up to 2 KiB waits for no transfer, and has 512 further places |
| The same | 90 | Not run | Lost | Kept | Without the further places this was kept, and the row above lost |
| It is behind in all its shards, and a row takes 1 ms | 30 | Not run | Not run | Kept | A shard with a seat away gets 32 places for each of another's. With all rules but this, it was lost |
| The same at 2 and 4 ms | 30 | Not run | Not run | **Lost** | Not traced, and not kept as a test. At 0.3 ms it needs no such rule |
| Nothing: no later commit shows it the gap | 30 | Lost | Lost | Kept | When a home goes away, a spare offers once more what it took before. It had offered nothing until the heir came |
| The same | 90 | Kept | Kept | Kept | The heir has come by then |

**When a loss is signalled.** A read of a post whose three disks are away fails within 5 s, and skips nothing. The loss is recorded when an operator declares those nodes down, with no restart. Until then the disks may come back. Nobody who does not read is told.

**Why it is open.** None of this was measured on real machines, and the simulator has no cost of CPU. The order of repairs is better, but their rate is the same: nothing slows the posts for a home that is far behind. A seat does not count a block's live copies. It judges by the gap's size and by whether a seat is away, so a large gap still waits beside an heir's histories. Repairs get a quarter of each stripe by the clock, which on a starved node is far less work. An heir's merges also took up to 35 s on the slowest node.

**Test.** `PassedOverStoriesTest`, with nine nodes and one seed, has the first row, and the patch has the others. Its starved nodes send four messages a second to each peer, which is far slower than the real ones.
