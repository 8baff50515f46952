# N36. A dead process can still change the groups and subscriptions of others

**Found by** a model review of the fix of [N31](N31-a-dead-process-stops-and-starts-others.md), on real nodes.

**How it showed.** A process was killed in a handler that ignored the interrupt. It then made a live process join and leave a group, subscribed it to a topic, and cancelled its subscription.

**Cause.** A write of presence needs no author, and so skipped the check of its caller too. Topics made no check.

**Fix.** `join`, `leave`, `track` and `untrack` throw `KilledError` in a dead caller. So do a topic's `subscribe`, `feed`, `reader` and `expect`, and the `cancel` of a subscription or feed.
A process's own subscriptions end when it dies, so a `finally` block loses nothing by that.

**Test.** Four more cases of `DeadCallerTest` in `names`, and both of `DeadCallerTest` in `topics`. All six failed without the fix.

**What failed on the way.** Nothing.

**Cost.** One check of the caller for each request.
