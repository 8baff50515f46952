# T15. A list of subscribers lacked a node that had yet to attach again

**Found by** the search for bugs at `fd9fed19`, in topics.

**How it showed.** 6 s after a move, `subscribers()` gave an empty list and called it complete.

**Cause.** After 5 s a new owner took its attached nodes for all, but a node's look-up may stand in line for a minute.

**Fix.** A log's header names the subscribing nodes, and the heir names each until it has attached, also to its own heir. An owner without a header cannot know them, so all nodes are asked for an owner's first 70 s.

**Test.** `ListingAfterAMoveTest`, also with a look-up that takes 100 s.

**What failed on the way.** The first fix rested on those 70 s if the epoch was new. The review closed that.

**Cost.** In those 70 s a list costs a question to each node, and fails if any node in reach does not answer. Speed was not measured.

**Review.** Two new tests in `ListingAfterAMoveTest` got a complete list that lacked a subscriber: after a new epoch with a look-up of 120 s, and when a subscriber's node took 8 s to find an owner of long standing, as it may after the subscriber has moved. A node now tells the others, with the new message `Searching`, when it has had relays that are not attached for half a second, and again when it has none. Meanwhile it is asked for every list. That costs two messages to each peer, and lists fail if that node does not answer. A subscriber whose node has been looking for less than half a second can be missing, but it has not been `Live` yet. Speed was not measured.

The new message shifts the simulator's random numbers, and the planted bug `topic-unchecked-predecessor` was then missed by its 20 seeds. 11 of 80 catch it, so it is given 60.
