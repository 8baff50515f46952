# W2494. A paused or starved node keeps clients that the others take to be gone

**Found by** reading `Disconnections`, which takes a node to have no clients once it has been silent for 40 s.

**Cause.** That rested on a timer of each session, which begins only when the session hears of the interruption. After a long pause the node was back in touch before the timer ran out, and a disconnected or erased user went on.

**Fix.** The gateway goes by the clock. It closes a connection with 1013 once its user's lease has been out for 30 s on end. It looks at that in its sweep and before each request.

**Test.** `CutOffNodeTest`.

**Cost.** All clients of a node that was paused for over 33 s sign in again. A connection has 12 bytes more.
