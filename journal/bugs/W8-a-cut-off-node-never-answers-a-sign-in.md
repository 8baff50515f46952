# W8. A node that is cut off takes new clients, and never answers their `sign_in`

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** With the two other nodes paused, a client got no frame and no close in 30 s.

**Cause.** A new session looked for its user for ever, and the connection's deadline had ended with the `sign_in`.

**Fix.** `SignIn` watches over a new session. From 6 s on it calls the client *stranded* if the node reaches no majority of the members, and after 60 s in any case.
If just some node is out of reach, it tries once to look up the user and to read its rooms, as live work that does not stand in a recovery's line. The client is stranded if that fails or takes 2 s, or finds the user out of reach. The gateway then closes with 1013.
A sign-in that is merely slow is left alone, since after a node's death it would only join the end of the line again.

**Test.** `CutOffNodeTest`, which now also demands the code 1013, and has a node that is cut off from the user's alone.

**What failed on the way.** The first version only counted the nodes in reach and asked where the user is. An outside checker then split five nodes three to two just as one of the three restarted, and sign-ins on that side waited 14 s, until the heal.
Answering `/ready` with 503 on such a node was dropped on paper: in an even split no node reaches a majority, and each side still serves many users.

**Cost.** One timer for each sign-in, and one look-up and one read for each that takes over 6 s while a node is out of reach; not measured. The try is made once, so a second cut after it has passed can keep a client waiting for the 60 s.

**Review.** An outside checker with five real nodes found every sign-in answered or closed within 10 s, also in cuts.
In earlier runs it had forged a position whose number does not fit into 63 bits, and got an `error`, though the protocol promises a gap for a forged position. It gets a gap now; that case of `ProtocolTest` failed before.
