# Durable topics

**The problem.** An accepted post could be lost with its room's node. One death at full size gave 311,000 gaps, a link that was cut for 75 s cost a client 80 of 425 posts, and there was no history.
[The log](one-log-for-each-name.md) now stores records. This page is about the topic on top of it; [the manual](../docs/durable.md) says what users get.

## Decisions

None of the rejected options was built, so they have reasons and no numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does an unacknowledged message wait? | In a queue in front of the topic's log in memory, which it enters once it is on disk. Frames, heads, pages and pacing are then the same code for both sorts of topic, and no reader changed. An ordinary topic pays three null checks | In that log, behind a second head: every reader of the head would have had to pick the right one |
| How does a durable topic move? | As it fails over: the next owner opens the log. The move waits for the queue, as for any write | Copying memory from the predecessor too. It would spare lagging readers a read from disk, but be a second way to begin |
| When are the keys read back? | At each opening, after subscribers are served and before the entity starts | At the first keyed post. Idle rooms would read nothing, but `publish` would have to block, in thousands of rooms at once |
| When does a message leave its handler? | At once, unless the entity has a saved state. Then it is staged, and released in the same effect that begins the save | Always staging: a script that publishes and sleeps would send nothing. A second pause: each message would end a turn |
| Who serves history? | The owner, from memory or one seat. So ordinary topics have it too | Any node, straight from a seat. That spares a hop, but needs the acknowledged head from a majority |
| Where does an exporter run? | On each owner, mostly from memory, with its position in the topic's head. A slow patrol of all heads finds the topics without an owner | One process that polls all heads: it reads each message from disk, and its delay grows with the number of topics |

**Wrong guesses.** That durability could be each node's own choice ([T250](bugs/T250-a-durable-epoch-returns.md)), and that a move has to wait only for messages ([T251](bugs/T251-a-move-drops-the-receipt-of-a-retry.md)).
The first audit also took the gap to a later join for a loss; a separate model review found that.
