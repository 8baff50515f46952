# W702. A pipelined change of a member undoes a later one

**Found by** a model's test of the membership fixes on real nodes.

**How it showed.** A `PUT` waited behind a slow post on its connection, and then undid a `DELETE` that had been answered meanwhile.

**Cause.** The request was dated when its turn came.

**Fix.** It is dated when it is read.

**Test.** `ServerApiTest#aChangeThatHasWaitedBehindAnotherRequestUndoesNoLaterOne`.

**Cost.** A change that is pipelined behind its opposite may get 503 if it has waited for over half a second.
