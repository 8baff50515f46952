# W784. Watches are lost in silence after an uplink stalls

**Found by** a model's test of the chat on real nodes, at `3cbd999b`.

**How it showed.** After a stall of 7 s, half of a client's 600 watches got neither `presence` nor `watch_refused`.

**Cause.** They arrived in a bunch. Each got a `too_fast` with no id and no user, so no client could send it again.

**Fix.** `watch`, `unwatch` and `unlisten` are carried out while the allowance is overdrawn. They still count, so a flood is closed.

**Test.** `EveryRequestIsAnsweredTest`.

**Cost, and options that lost.** A burst of them may be twice as long. Answering `watch_refused` lost, since it leaves the other two.
