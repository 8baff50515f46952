# W812. The audit counts what a killed node had not saved as repeats

**Found by** the run of [T811](T811-an-imported-member-is-told-of-a-new-epoch.md), which counted 369 repeats.

**How it showed.** T811's small workload counted 194, when the node that was to be killed was stopped 3 s before that. One that was starved but not stopped counted none.

**Cause.** A node of the benchmark begins to save its clients 2 s before its kill. One that does not get to it loses their positions and their last posts.
- 19 were clients that had lost a position, and signed in a second time before they had another. That asks for the room from the user's join, so they rightly got its posts again.
- 175 were posts that clients got and no ledger had, in the rooms of such clients and from before their return.

**Fix.** The audit counts neither. It still counts a post that comes again to a client that has not forgotten or has not asked, and a post in no ledger at any later time or in any other room. The same ledgers then gave no repeat.

**Test.** Two in `ReturningClientCheckTest`.

**Cost.** In those rooms, a post that is stored twice before those clients return is not noticed. Only reading the history back could tell it from one that no ledger has, and the audit does not do that. The repeats of thirty machines, and those after clients leave a slow node, are not traced.
