# W691. An abandoned request to the server API undoes a later one

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** A backend gave up a `PUT` to a node that was paused or cut off, repeated it elsewhere, and removed the user. When the node came back, the user was a member again for good.

**Cause.** `Enrolment` tried for 10 s from when the request was read, whether or not its sender still waited.

**Fix.** A closed connection cancels its change. Since a proxy may keep it open, a request is also dated: by its first bytes, and from the start of a standstill if it is read just after one (`Arrivals`). The user says for how long it has taken up no opposite change (`RecentChanges`), and a request that is older than that, and than 500 ms, fails. Only spans of time on steady clocks are compared.

A pipelined request was at first dated too late in two ways. If it began in one read with the end of the one before, it got the date of its next read. Each read now goes to the decoder in two parts, so that the request of its last byte is dated too. And one that lay unread while the one before was answered got the date of that answer. An answer now counts only if the socket was empty.

**Test.** `RightsTest`, `ArrivalsTest` and `ProxiedChangeTest`, which also shows what is open, and the case `chat-fixes-2/pipelined-put`.

**Cost.** A change begins 1 ms later, and each response takes one more system call. One that has waited for its user to be restarted gets 503 or 504 and must be sent again, since the new run does not know what the old one did last.

**What is open.** Both cases need a proxy that hides the close.

- A request that the proxy has held whole. No fix in the node is possible: take one run in which a backend gives up a `PUT` and then removes the user, and another in which it removes the user and then sends that `PUT`. If the proxy holds the first until the second would be sent, all nodes get the same bytes at the same times, and must act in opposite ways. Only a date or a version from the sender would tell them apart, and the API has neither. To refuse a first try is no help, since the proxy may hold any number of tries. A redirect to a dated address would show that the sender still waits, but would fail every backend whose client follows none, as Java's and curl do by default.
- A request whose first bytes came under 500 ms ago. Dates err on the early side, so without that margin a `DELETE` that follows a `PUT`'s answer on another connection would often get 503.
