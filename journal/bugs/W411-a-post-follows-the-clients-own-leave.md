# W411. A post comes after the client's own leave was done

**Found by** a separate model's check of the chat on real nodes, before any release had [the posts up to a leave](../durable-posts-at-speed.md#a-leave-stores-its-position).

**How it showed.** A device signed in with a position in a room that another had just left, while a home was dead. It sent `leave` too, and got `done`. 18 s later came a post from before the first leave, and then `left`.

**Cause.** A room that a sign-in omits is settled only once all homes agree, and a leave's answer waited only for a remainder that had begun.

**Fix.** Once its own leave is done, the client gets only the `left` of such a room. Settling it at the leave was rejected: beyond a cut the room may still be joined, and a client that forgot its position would get posts twice.

**Test.** `RemaindersTest#noneComesAfterTheClientsOwnLeaveIsDone`.
