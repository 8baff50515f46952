# T1321. A forgotten option deletes history

**Found by** a model's trial of the chat as a new user.

**How it showed.** Nodes that were started without `--keep-posts`, as after a restore, deleted all but the last hour. The log said nothing.

**Cause.** A default counted as a request to lower the limit.

**Fix.** `Durability` knows which limits were stated. A node raises the others to the largest that the view has on record, and records that as its own (`OwnLimits`). So the value survives restarts, a restore, and the replacement of every node. If the view has none, each log's own last limit holds. A node logs what it inherits, and warns when a stated limit is lower than the cluster's, and again when the record falls.

A limit that is left out is never below the default. Taking the record as it is would let one node's stated 20 s become everybody's.

**Test.** `LeftOutLimitTest`.

**Cost.** A limit that one node has raised by mistake is inherited by all that state none, until each has stated a lower one.
