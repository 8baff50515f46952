# W2463. A join is `done` during a lapse, although its room is not live

**Found by** a model's run of the chat's checker, on the first fix of [W2460](W2460-a-late-node-leaves-its-clients-in-silence.md). No release had it.

**How it showed.** Just after a node's pause of 12 s, ten joins got `live`, `gap` and `done` in a row.

**Cause.** A join asked the session's reader whether the room was live, and that knows nothing of a lapse.

**Fix.** It also waits until the client has been told that the lapse is over. After its 3 s it is unconfirmed, as in any other delay.

**Test.** `JoinInALapseTest`.
