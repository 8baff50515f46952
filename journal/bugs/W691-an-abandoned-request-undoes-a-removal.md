# W691. An abandoned request to the server API undoes a later one

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** A backend gave up a `PUT` to a node that was paused or cut off, repeated it elsewhere, and removed the user. When the node came back, the user was a member again for good.

**Cause.** `Enrolment` tried for 10 s from when the request was read, whether or not its sender still waited.

**Fix.** A closed connection cancels its change. Since a proxy may keep it open, a request is also dated: by its first bytes, and from the start of a standstill if it is read just after one (`Arrivals`). The user says for how long it has taken up no opposite change (`RecentChanges`), and a request that is older than that, and than 500 ms, fails. Only spans of time on steady clocks are compared.

A pipelined request was at first dated too late in two ways. If it began in one read with the end of the one before, it got the date of its next read. Each read now goes to the decoder in two parts, so that the request of its last byte is dated too. And one that lay unread while the one before was answered got the date of that answer. An answer now counts only if the socket was empty.

**Test.** `RightsTest`, `ArrivalsTest` and `ProxiedChangeTest`, which also shows what is open, and the case `members/pipelined-put`.

**Cost.** A change begins 1 ms later, and each response takes one more system call. One that has waited for its user to be restarted gets 503 or 504 and must be sent again, since the new run does not know what the old one did last.

**Second fix.** No node can tell a request that a proxy has held whole from a fresh one: take one run in which a backend gives up a `PUT` and then removes the user, and another in which it removes the user and then sends that `PUT`. All nodes get the same bytes at the same times, and must act in opposite ways. So the sender now brings a version. Each answer has an `ETag`, the version of the room's last change in [the user's record](../one-record-for-each-user.md), and a request with `If-Match` undoes nothing later. A `PUT` without one gets 428 if it would undo a removal. Nobody receives the 428 of a request that was given up.

To demand a tag of every request would have closed the bug, and deleted `Arrivals`. It would also have broken every backend, and added a round trip to each change. The 428 breaks only backends that let removed users back in, which is where a mistake gives rights away.

**What that left.** A held `DELETE` without a tag undid a later `PUT` or join, and a held `PUT` the user's own leave. The chat's checker met that in most runs.

**Third fix.** Once the cluster speaks wire version 10, a request without a tag counts as one with `"0"`. So it is carried out only if it alters nothing, or if nothing has ever touched that membership. Otherwise it gets 428 and the tag. The dating stays for the time before `finalize`, in which backends of 0.1.0 must work unchanged.

**Test.** `MemberTagsTest`, and the checker's rule `held`. `ProxiedChangeTest` now runs before `finalize`.

**Cost.** A removal takes two requests, unless the backend has kept the last tag. So does a first addition of a user who has left over 1,000 rooms, since its oldest marks are gone. A backend that ignores a 428 no longer removes anybody, so that is a step of the upgrade.
