# W1854. An erasure that a proxy has held takes later posts

**Found by** reading. It was never released.

**Cause.** A node cannot tell a request that a proxy has held, or whose abandonment it hides, from one that is still wanted. Such an erasure, edit or change of retention could run after its repeat was answered. So could one step of an erasure that was under way when its caller closed the connection, or whose answer had timed out.

**Fix.** [The options](../edits-and-erasure.md#requests-that-come-late) are with the design.

| What comes late | What stops it |
| --- | --- |
| An erasure | One entity runs it (`Eraser`), and only for a tag that it has given. The tag changes when the run ends |
| A step of an earlier run | It reads its target, has its entity vouch, and then names just that: numbers, a record's version, a promise, or the room's `Turn` |
| A change of retention | It needs the room's `Turn`, which each such change and each clearing uses up |
| An edit | It must have a key, as both clients' edits always had |

**What stays.** A late step can still close an erased user's new connections, or refuse a post that is being checked. Its client is told of both. An edit or an erasure that was given up and never repeated may still take effect, like any request without an answer.

**Cost.** One more round trip. An erasure now goes on without its caller, until its entity has been idle for ten minutes.

**Test.** `LateErasureTest`. `anErasureThatAProxyHasHeldSparesLaterPosts` was marked, and now covers all four erasures, with and without a tag. `soDoesADelayedStepOfAnEarlierRun` holds up each step in turn, and fails with the planted `erasure-out-of-turn`. On real nodes, `conversations/late-erasure` pauses, cuts off and kills the node of a run. Without the entity's vouching, it lost all 150 later posts after the pause and after the cut.

**Second fix, for edits.** An edit whose only try was held undid a later edit. Its `after` alone cannot serve as a tag, since a client's two quick edits bring the same one. Now a room replaces only the form that was read for the edit (`Reviser.replaceIfUnchanged`), and that read counts only if the sender is known to have waited for it:

| The edit | What shows that |
| --- | --- |
| Of a post that has none yet, or with an `after` beyond the last one | It can undo nothing that came after it was sent |
| On a WebSocket | The client answers a new ping, as for a join. So no client must change |
| Through the server API | The tag of a 428, which is the number of the last edit. It is demanded after `finalize` |

A deletion needs no tag. It names one post, which no later request can bring back, and a backend that overlooked a 428 would leave an insult standing.

**Its cost.** A second edit through the API takes two requests, unless it brings the first one's position as `after`. A client's can wait for a pong. Of two edits at the same moment, one is refused as `unavailable`, and tried again.

**Its tests.** `LateStandingTest#anEditThatWasGivenUpUndoesNoLaterOne` was marked. `HeldTextsTest` has the three ways, and the checker's rule `held` judges edits too.
