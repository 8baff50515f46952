# W8. A node that is cut off takes new clients, and never answers their `sign_in`

**How it showed.** With the two other nodes paused, a client got no frame and no close in 30 s.

**Cause.** A new session looked for its user for ever, and the connection's deadline had ended with the `sign_in`.

**Fix.** `SignIn` watches over a new session. From 6 s on it calls the client *stranded* if the node reaches no majority of the members, or if the user runs on a node out of reach; and after 60 s in any case. The gateway then closes with 1013.
A sign-in that is merely slow is left alone, since after a node's death it would only join the end of the line again.

**Test.** `CutOffNodeTest`, which now also demands the code 1013.

**What failed on the way.** Answering `/ready` with 503 on such a node was dropped on paper: in an even split no node reaches a majority, and each side still serves many users.

**Cost.** One timer for each sign-in, and one look-up for each that takes over 6 s while a node is out of reach; not measured. A node that reaches most others, but too few of one user's seats or homes, keeps that user's client waiting for the 60 s.
