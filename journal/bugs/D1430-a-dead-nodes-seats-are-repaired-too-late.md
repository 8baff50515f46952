# D1430. On full cores, a dead node's seats are repaired too late

**Found by** `thirty.json` on thirty machines whose cores were full.

**How it showed.** 90 s after one node's death its shards were still being repaired, where the aim is 75 s. A zone then died, and all rooms went on running. But when the survivors later restarted alone and the eleven dead were declared down, 61 shards recorded a loss and waited for `accept-loss`. **One of them had lost 845 accepted posts.** A starved home had been passed over, and had not fetched them 110 s later, when the last of their three disks was gone.

**Cause.** [The samples](../heads-in-a-table.md#a-dead-nodes-seats-on-thirty-machines) show that the repairs of spares held all 512 places, so an heir fetched few names. A group takes no further step until its new home has all blocks. The 61 shards are probably those that so kept the first dead node beside two of the zone. That was not traced.

**What was tried.** A line for homes apart from spares cured the case above in the simulator, but [not on thirty machines](D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md). The simulator found further holes. [A patch](../../experiments/missed-commits-first/repairs.patch) had a rule and a story for each. It was never applied.

| What the passed-over home does meanwhile | Seconds from the death to the zone's | One line | Two lines | The patch | The rule |
| --- | --- | --- | --- | --- | --- |
| Its spares wait for starved nodes | 90 | Lost | Kept | Kept | Homes have their own line |
| It fetches another shard from a starved node | 30 | Lost | Lost | Kept | A free place goes to the shard that holds fewest. By turns, the slowest came to hold all |
| It copies long histories as an heir, on a full link | 30 | Lost | Lost | Kept | A gap of up to 2 KiB waits for no transfer, and has 512 further places |
| The same | 90 | Not run | Lost | Kept | Without the further places this was kept, and the row above lost |
| It is behind in all its shards, and a row takes 1 ms | 30 | Not run | Not run | Kept | A shard with a seat away gets 32 places for each of another's. With all rules but this, it was lost |
| The same at 2 and 4 ms | 30 | Not run | Not run | **Lost** | Not traced, and not kept as a test. At 0.3 ms it needs no such rule |
| Nothing: no later commit shows it the gap | 30 | Lost | Lost | Kept | When a home goes away, a spare offers once more what it took before. It had offered nothing until the heir came |
| The same | 90 | Kept | Kept | Kept | The heir has come by then |

**What has changed since.** [No post hangs on a repair](../copies-across-zones.md) unless two seats had failed when it was made. A slow home gets its commits late and in order, spares hand over in pages, and groups that have lost a seat go first. The story at 2 and 4 ms a row was lost because the urgent jobs stood in one queue behind the others. It is now kept, with 100 rooms where it had 400.

An heir's merge now takes [a sixth of the round trips](../copies-across-zones.md#how-soon-an-heir-votes), and a sick node is not chosen as heir. On nine real nodes, one of which took 8 s a sync, groups had stopped when a zone died 75 s after a node. That run now passes. An heir also fetched only 32 names at a time, since each was taken to weigh 128 kB.

Since then [one seat compares with all and the others with it](../merging-once.md), listings take a twelfth of the round trips, and repairs give way on full cores.

In run 17 the heirs' own queues held their names, on a quarter or a sixteenth of a stripe. So after one or two deaths, [merges and repairs now hurry](../repairs-with-a-deadline.md), and do less.

**Why it is open.** In run 18 all heirs were done within 70 s, but that is one run. An heir that is slow without saying so keeps its place.

**Test.** `HeirStoriesTest`, `PassedOverStoriesTest`, `SteadyStoriesTest` and `ReplicaPlacementTest` have the rules. `HeirStoriesTest#soItIsByNodesThatAreFarSlowerWithoutSayingSo` is marked.

**Measured.** In the marked story the heir ends its merge after 120 s, the other seats compare with it in turn until about 160, and the step has not come at 200. At 5 ms a row, one pass over the 2,000 heads takes 10 s. By reading, the heir alone needs three such passes, to write its heads, find its gaps and file the blocks, which is all of the 30 s that the wait leaves. So no order of the work passes that story. It would take heads that move as whole files.

**Cost.** Hurrying raised a post's p99 from 38 to 45 ms in the median second of a repair, and from 103 to 299 ms in the worst.
