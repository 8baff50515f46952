# W812. The audit counts what a killed node had not saved as repeats

**Found by** the run of [T811](T811-an-imported-member-is-told-of-a-new-epoch.md), which counted 369 repeats.

**How it showed.** T811's small workload counted 194, when the node that was to be killed was stopped 3 s before that. One that was starved but not stopped counted none.

**Cause.** A node of the benchmark begins to save its clients 2 s before its kill. One that does not get to it loses their positions and their last posts.
- 19 were clients that had lost a position, and signed in a second time before they had another. That asks for the room from the user's join, so they rightly got its posts again.
- 175 were posts that clients got and no ledger had, in the rooms of such clients and from before their return.

**Fix.** The audit does not count the first kind. It still counts a post that comes again to a client that has not forgotten or has not asked.

By the ledgers, which have only positions, the second kind cannot be told from a post that was stored twice. So the audit has those rooms read back. It excuses a post that is intact and stored once, if its author was on a node that was killed afterwards. A second copy of a tag is a repeat, and a room that is not read is judged as before.

| Option | Why it lost |
| --- | --- |
| Excuse such posts until the clients return | Built and taken back. A review showed that it passed 100 posts stored twice 45 s before the kill. It also passed one 37 s after the return, since an attempt in doubt whose post had been excused was left over to explain it |
| Excuse only those since the killed node's last entry | It is blind around the kill, which is when posts are sent again and are likeliest to be stored twice |

**Test.** `ReturningClientCheckTest` has the first kind. `UnenteredPostsCheckTest` has posts stored twice before, at and after a kill, and `#aPostWhoseEntryWentWithItsNodeIsNoRepeat`. A run with a node stopped 3 s before its kill counted 18 repeats by the ledgers. Its histories had 27 posts that no ledger had, and none twice. With clients changed to use a new key in each attempt, such a run failed, and named 3 second copies beside 15 posts that no ledger had.

**Cost.** Such a run starts its nodes once more. The repeats of thirty machines, and those after clients leave a slow node, are not traced.
