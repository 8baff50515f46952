# W1852. An erasure runs after a long wait

**Found by** reading. It was never released.

**Cause.** Only a `POST` was refused after a pause of the node, or after 7 seconds behind other requests. An erasure, an edit or a change of retention ran although its sender might have given it up.

**Fix.** Every `PUT` and `DELETE` gets the same 429. Changes of members have their own guard, and read marks and disconnections need none.

**Test.** `LateErasureTest#aRequestThatHasWaitedLongErasesNothing`. The pause has no test of its own.
