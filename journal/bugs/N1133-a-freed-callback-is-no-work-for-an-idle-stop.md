# N1133. A stop for idleness ignores the callback of a closed subscription

**Found by** a model's attempt to break the fix of [N1052](N1052-a-move-waits-for-its-own-subscription.md) on real nodes. `3cbd999b` does not have it.

**How it showed.** A handler put a callback on `Subscription.ended()`, and then closed the subscription. Passivation dropped that callback in 10 of 10 runs. If `onIdle` did so and stopped in the callback, 17 of 1,867 calls by name were never handled.

**Cause.** That fix counted such a callback again only for moves and stops, by a sum of its own.

**Fix.** A callback that no longer needs its process's end becomes an ordinary one, in the one place that all kinds of stop ask. One of `onIdle` on `ended()` holds the senders back from the start, as at `3cbd999b`.

**The first form** took every such callback of `onIdle` for idle work, but held nobody back for it. Its stop was then called off, and `onIdle` ran again at once: up to 70,000 times in 4 s, in a model's test on real nodes (`passivation/idle-stop-spins`).

**Test.** Two tests of `IdleStopTest` failed without the fix, and two more with its first form. On real nodes, the cases `idle-stop-loses-mail` and `passivation-drops-a-callback` of `verify/cases/passivation`.

**Cost.** [N1164](N1164-an-old-idle-callback-holds-senders-back.md), as at `3cbd999b`.
