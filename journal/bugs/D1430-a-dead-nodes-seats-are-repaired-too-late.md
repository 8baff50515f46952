# D1430. On full cores, a dead node's seats are repaired too late

**Found by** `thirty.json` on thirty machines whose cores were full.

**How it showed.** 90 s after one node's death its shards were still being repaired, where the aim is 75 s. A zone then died, and all rooms went on running. But when the survivors later restarted alone and the eleven dead were declared down, 61 shards recorded a loss and waited for `accept-loss`. **One of them had lost 845 accepted posts.** A starved home had been passed over, and had not fetched them 110 s later, when the last of their three disks was gone.

**Cause.** [The samples](../heads-in-a-table.md#a-dead-nodes-seats-on-thirty-machines) show that the repairs of spares held all 512 places, so an heir fetched few names. A group takes no further step until its new home has all blocks. The 61 shards are probably those that so kept the first dead node beside two of the zone. That was not traced.

**Why it is open.** Homes and spares now have a line each, which [was not enough](D1581-a-death-and-a-zone-lose-posts-that-a-slow-home-missed.md). Blocks with fewer than three live copies do not go first. Repairs get a quarter of each stripe by the clock, which on a starved node is far less work. An heir's merges also took up to 35 s on the slowest node.

**Test.** None. The simulator has no cost of CPU, and no story has a starved home beside an heir.
