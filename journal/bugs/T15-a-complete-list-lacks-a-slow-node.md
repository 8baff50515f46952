# T15. A list of subscribers lacked a node that had yet to attach again

**How it showed.** 6 s after a move, `subscribers()` gave an empty list and called it complete.

**Cause.** After 5 s a new owner took its attached nodes for all, but a node's look-up may stand in line for a minute.

**Fix.** A log's header names the subscribing nodes, and the heir names each until it has attached, also to its own heir. An owner without a header cannot know them, so all nodes are asked for an owner's first 70 s.

**Test.** `ListingAfterAMoveTest`, also with a look-up that takes 100 s.

**What failed on the way.** If the epoch is new, a node that needs over 70 s to attach, with all nodes in reach, is still left out.

**Cost.** In those 70 s a list costs a question to each node, and fails if any node in reach does not answer. Speed was not measured.
