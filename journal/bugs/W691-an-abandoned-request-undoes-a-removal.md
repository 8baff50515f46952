# W691. An abandoned request to the server API undoes a later one

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** A backend gave up a `PUT` to a node that was paused or cut off, repeated it elsewhere, and removed the user. When the node came back, the user was a member again for good.

**Cause.** `Enrolment` tried for 10 s from when the request was read, whether or not its sender still waited.

**Fix.** A closed connection cancels its change. Since a proxy may keep it open, a request is also dated, from the start of a standstill if it is read just after one (`Arrivals`). The user says for how long it has taken up no opposite change (`RecentChanges`), and a request that is older than that, and than 500 ms, fails. Only spans of time on steady clocks are compared.

**Test.** `RightsTest` and `ArrivalsTest`. `ProxiedChangeTest` shows what is open.

**Cost.** A change begins 1 ms later. One that has waited for its user to be restarted gets 503 or 504 and must be sent again, since the new run does not know what the old one did last. Behind a proxy that hides the close, a request that has waited in the node for under a second may still win, and so may one that the proxy itself has held. No node can tell that from a new request unless the sender dates it.
