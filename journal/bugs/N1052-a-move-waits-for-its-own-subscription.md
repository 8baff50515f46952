# N1052. A move waits for the end of the entity's own subscription

**Found by** a model's runs of `RollingRestartTest`'s workload on four cores. `3cbd999b` has it too.

**How it showed.** In three of fourteen runs a drain took 25 to 34 s in place of 4, and users stopped as unfinished. The next node's stop then came too close, two of four nodes were away, and all rooms began a new epoch.

**Cause.** A user whose subscription has had no word for a second puts a callback on `Subscription.ended()`. A move waits for all callbacks, and that subscription ends only with its process. An instrumented build showed 456 such callbacks that were over 12 s old.

**Fix.** `ended()` is one of the futures that a process's own stop does not wait for, like that of its own move. Its callbacks count again once the subscription is closed. The first form of the fix lacked that, and a model's test on real nodes saw it drop 12 of 12 such callbacks.

**Test.** `MovingSubscriberTest`. Without the fix the entity ended as unfinished after 30 s. Its second test failed with the first form.

**Cost.** None.
