# D35. A drain never ends while a process on its node keeps sending by name

**Found by** a model review of the operator's tools, on real nodes.

**How it showed.** An ordinary process sent 500 messages a second to new kept processes, or one a second to a kind that only its node declared. `bin/troupe drain` had not ended after 45 s, and did so once the sender was killed.

**Cause.** The drain waited for a moment at which no message of the whole node was waiting for a holder. The node's other processes run on, so that moment need never come.

**Fix.** It waits for the messages that were waiting when the last kept process had left (`Router.markWaiting`), and for later ones during 5 s.

**Test.** `DrainBesideASenderTest` failed without the fix. It also demands that the earlier messages are waited for. Both of the review's stories on real nodes now end within 8 s.

**What failed on the way.** Nothing.

**Cost.** One more atomic count for each message that has to wait. Not measured.
