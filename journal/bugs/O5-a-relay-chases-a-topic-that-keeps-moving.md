# O5. A relay chases a topic that keeps moving

**Not fixed.**

**How it showed.** In `bin/verify faults --nodes 7 --seed 3205` on 8 saturated cores, at `bab8763b`, subscribers of one topic stayed `Suspended` for up to 13.5 s in a whole cluster.
In that time the load moved the topic's entity again and again: it stopped 8 times in 13 s, on three nodes. The epoch went on, and no post was missed without a gap. Subscribers on every node were late.

**Cause.** When an owner lets go, a relay searches for the next one and then attaches to it. If the topic has moved on by then, the answer is `Ended` with no heir, so the relay pauses and searches from the start (`Upstream.detach`).
Once it has suspended its subscribers, its searches are recovery, which gives way to live work. So a relay never attaches while the topic stays on each node for less time than a search takes.
The simulator shows this mechanism. That it is what happened in the real run is inferred from the times of the moves, since the history does not record searches.

**Test.** `ChasingAnOwnerTest`, marked as a known bug. With searches of 2 s and a move every 1.5 s, the subscriber gets `Suspended` and nothing more for all ten moves. With a move every 3 s it gets the post.

**What might fix it.** None of this was tried. A former owner could name its heir in every `Ended`, and a relay could attach to a named heir at once, beside its search. That shortens the chase to a round trip.
To end it, the attachments must move with the log, or a move must wait until the nodes that it expects have attached.

**Cost.** None, since nothing has changed.
