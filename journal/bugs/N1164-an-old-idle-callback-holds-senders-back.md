# N1164. An old callback of `onIdle` holds senders back for ever

**Found by** a model's attempt to break the fix of N1133 on real nodes. `3cbd999b` has the delay too.

**How it showed.** `onIdle` put a callback on `ended()` of a subscription that stayed open. From then on, the first call after each idle time took a second, and the entity was not passivated. Nothing was lost.

**Cause.** The callbacks of `onIdle` are counted for the process, and not for each try to stop it.

**A second form** came with the fix of N1163, which is kept since it ended a loss. If `onIdle` puts a callback on its own handle's `stop()`, up to 48 of 2,044 calls waited for a second (the case `passivation/own-stop-holds-senders`). Probably that callback needs the entity's end too.

**Fix.** Each try counts only the callbacks of its own `onIdle` (`IdleStop`).

**Second fix.** A callback on the entity's own `stop()` can run only if that stop fails, so a try no longer waits for it (`AfterOwnEnd.ofItsStop`). It is still work of `onIdle`, so a `stop()` in it loses nothing.

**What stays** is the documented rule of `Behavior.onIdle`: any other callback of this try may want to stop, and so holds senders back until it has run, for a second at most.

**Test.** `IdleStopTest#aCallbackOfAnEarlierOnIdleThatAwaitsItsEndHoldsNobodyBack` was marked, and passes unchanged. `aCallbackOnItsOwnStopHoldsNobodyBackAndCannotLoseAMessage` failed without the second fix. On real nodes, the case `passivation/old-idle-callback-holds-senders`.

**Cost.** None.
