# N1164. An old callback of `onIdle` holds senders back for ever (partly open)

**Found by** a model's attempt to break the fix of N1133 on real nodes. `3cbd999b` has the delay too.

**How it showed.** `onIdle` put a callback on `ended()` of a subscription that stayed open. From then on, the first call after each idle time took a second, and the entity was not passivated. Nothing was lost.

**Cause.** The callbacks of `onIdle` are counted for the process, and not for each try to stop it.

**A second form** came with the fix of N1163, which is kept since it ended a loss. If `onIdle` puts a callback on its own handle's `stop()`, up to 48 of 2,044 calls waited for a second (the case `idle-4/own-stop-holds-senders`). Probably that callback needs the entity's end too. It has no test of its own.

**Fix.** Each try counts only the callbacks of its own `onIdle` (`IdleStop`).

**Open.** The second form remains, and so does an `onIdle` that adds such a callback each time. Neither loses anything: the try is called off after a second.

**Test.** `IdleStopTest#aCallbackOfAnEarlierOnIdleThatAwaitsItsEndHoldsNobodyBack` was marked, and passes unchanged. On real nodes, the case `last-fixes-4/old-idle-callback-holds-senders`.

**Cost.** None.
