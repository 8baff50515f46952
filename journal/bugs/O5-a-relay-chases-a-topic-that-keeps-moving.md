# O5. A relay chases a topic that keeps moving

**Found by** `bin/verify faults`, in the check after the first fixes.

**How it showed.** In `bin/verify faults --nodes 7 --seed 3205` on 8 saturated cores, at `bab8763b`, subscribers of one topic stayed `Suspended` for up to 13.5 s in a whole cluster.
In that time the load moved the topic's entity again and again: it stopped 8 times in 13 s, on three nodes. The epoch went on, and no post was missed without a gap. Subscribers on every node were late.

**Cause.** When an owner lets go, a relay searches for the next one and then attaches to it. If the topic has moved on by then, the answer is `Ended` with no heir, so the relay pauses and searches from the start (`Upstream.detach`).
Once it has suspended its subscribers, its searches are recovery, which gives way to live work. So a relay never attaches while the topic stays on each node for less time than a search takes.
The simulator shows this mechanism. That it is what happened in the real run is inferred from the times of the moves, since the history does not record searches.

**Fix.** A former owner remembers for 70 s to whom it has handed a topic, and says so in its `Ended` (`NextOwners`). A relay follows those names at once, beside its search (`Trail`), so each move costs it a round trip.
If a node names nobody, or one that has just been tried, the topic is still on its way. The relay then tries again after 200 ms, five times at most. It also waits so long after the first `Ended`, by when most searches are over.
A name is only a hint: the node that is asked checks its own lease, as ever.

What a search finds while another attempt is open used to be thrown away, and searched for again. It is now tried next.

**Test.** `ChasingAnOwnerTest`, with searches of 2 s: a subscriber gets a post while its topic moves every 1.5 s, and one that comes during moves every 450 ms turns live. Both were seen to fail without the fix. The run on saturated cores was not repeated.

**What failed on the way.** Nothing.

**Cost.** A row on the former owner for each topic that has moved, for 70 s. A relay whose search takes over 200 ms after a move sends a few more `Attach` messages, which are not paced. Speed was not measured.
