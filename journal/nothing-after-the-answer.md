# Nothing appears after a removal's or an erasure's answer

Nine cases showed a post, a mark, a join or a connection that outlasted the 204 (W2490 to W2494). Each request was judged where it began, and then waited: in a link, in a check, or for its write.

## A removal

| Option | Why it lost, or won |
| --- | --- |
| Wait until every earlier post is dead | 10 s for each removal, and 40 s with checks |
| The user's nodes hold the removal while they have an open post | A node that dies after it has sent a post holds nothing. And a node notes revisions in order, so one slow check would hold up all removals |
| The room reads the record for each post | A read of a majority for each post |
| The removal tells the room | The room forgets that when it moves, and may be out of reach |
| **The last two together** | The room reads the record only if the session's finding may be older than 1.5 s, than the room's run, or than the removal that it was told of. So telling the room only spares the removal those 1.5 s |

A finding is dated on its own node's clock. `PeerClocks` bounds its age from above, so an error costs a read and never a wrong answer. With a longer life, fewer posts need the read under overload, and a removal waits longer for a room that is away. None of these was measured against another.

A user's own leave takes no post that came before it, so the room tells a leave from a removal by the record's marks.

## An erasure

The deployment can post for anybody anywhere, so a user's erasure cannot tell the rooms. It tells the nodes, whose rooms share one `Closures`. A fixed wait for the longest check lost, at 40 s for each erasure. The 5 s that remain are those of a commit.

A mark of the erasure in the user's record would spare the 40 s for a silent node, since no session goes on without its lease. It lost for now, as it changes a stored format.

The new fields lie flat in `Room.Publish` and `Room.Edit`, since a new type would have had to wait for `finalize`.
