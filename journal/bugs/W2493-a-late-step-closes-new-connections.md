# W2493. A late step of an erasure closes the user's new connections

**Found by** reading, beside W1854.

**Cause.** Every other step names what it destroys. The disconnection named only the user.

**Fix.** Nodes first stand by, the run then confirms its mandate, and a node closes the user only within 4 s of standing by. Any later run takes 5 s at least, so no such step outlasts its answer. To name the connections lost, since `Backend.onDisconnect` gives its listeners only the user.

**Test.** `LateStandingTest`.

**Cost.** None that was measured. A node of 0.1.0 still closes whenever it is asked.
