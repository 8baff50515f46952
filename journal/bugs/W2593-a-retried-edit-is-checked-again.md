# W2593. A retried edit is checked again, and can be refused although it stands

**Found by** a model's test of the chat beside a backend, on real nodes.

**How it shows.** An edit gets 200, and is repeated with its key on another node. A backend that refuses repeated texts makes the retry get 403.

**Cause.** `Corrections` asks the hooks before the room has looked for the key.

**Fix.** The room is asked for the key before the hooks are, if the post has been edited. It is asked again before a refusal, since the first try may have been carried out during the retry's check. The question is a deletion of nothing with that key, which a room of 0.1.0 answers too.

**Test.** `ChecksAcrossNodesTest`, and the case `conversations/edit-is-checked-again`.

**Cost.** One more round trip for a keyed edit that is refused, or whose post has been edited before. Two tries that overlap on different nodes are still both checked.
