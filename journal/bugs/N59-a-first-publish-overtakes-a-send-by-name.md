# N59. A node's first publish to a group overtakes an earlier message by name

**Found by** a model review of the core, on real nodes with no fault.

**How it showed.** A process or thread sent 1 to a name that its node had not cached, and then published 2 to a group in which that name's holder was. If that was the node's first publish to the group, the holder handled 2 first in 175 of 1,074 tries.

**Cause.** Such a publish waits for the members, and a worker then sent it as nobody. So it did not pass the publisher's `Sequencer`, which keeps its sends behind those by name. The members take one round trip, and a look-up two.

**Fix.** A publish that has to wait notes its caller's sequencer, and the worker sends it through that (`DeferredSend`). No other way of sending was out of order in the review's mix of 18.

**Test.** `FirstPublishTest`, in which four cases failed without the fix. The fifth shows that other publishers do not wait. In the review's run on real nodes, all 678 tries are now in order.

**What failed on the way.** Nothing.

**Cost.** Such a publish can wait in its sender as any later one can. It still counts as sent only when it completes; see [N76](N76-a-first-publish-is-overtaken.md).
