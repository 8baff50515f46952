# N37. One offer each to many busy processes fills their node

**Found by** a model review of the fix of [N33](N33-offers-to-many-processes-fill-a-node.md), on real nodes with no fault.

**How it showed.** 3,000 processes were each in a long handler, with an empty mailbox. One thread offered each one message of 128 KB. 375 MiB were accepted against a budget of 256, and 1,030 processes died of `MAILBOX_OVERFLOW`, whether they were local or remote.

**Cause.** Past half the budget, only mailboxes over 1 KiB refused offers, so that idle processes stay in reach. An empty one took an offer of any weight, however full its node was.

An offer to a name whose holder is not cached was also accepted before anything was known of that node, and was then delivered like a send.

**Fix.** The budget has a *brim* at seven eighths. Past it, an offer that would count against the budget goes only to a process that waits for mail.
- The estimate counts a shared message in every mailbox. So a refusal begins a census, at most every 250 ms and for a fifth of the time, and later offers go by that.
- Each answer about room carries the sender's share of what is left below the brim, and whether that receiver is idle. `Credits` counts offers on trust against that share too.
- An offer that was accepted for a name stays in its lobby while the holder's node would refuse it. After 30 s it is dropped, like any message whose time is up.
- An offer by a local name now makes the same checks as one by pid.

**Test.** `OffersDoNotOverflowTest#ifEachOfManyBusyProcessesGetsOne`, local and remote, and `#norIfItIsOfferedToANameThatIsNotCached` failed without the fix. `#norIfAllAreOfferedAtOnce` and `#anOfferThatWaitsForAFullNodeIsDeliveredLaterOrCountedAsDropped` are new, and so are
two stories of `OffersDoNotDeadlockTest`, for the idle receiver and for the census. On real nodes the review's run now accepts 224 MiB and nobody dies, and the pipelines of N40 pass in 0.3 s at most.

**What failed on the way.** The first cure refused every offer of 1 KiB or more past three quarters of the estimate. Pipelines deadlocked ([N40](N40-refusing-offers-to-idle-processes-is-a-deadlock.md)), and it was undone.

**Cost.** Two more fields in that frame. On a new stream, the second heavy offer waits for the first answer. On a node that really holds seven eighths of its budget, a receiver that is never idle gets no heavy offers, so processes that offer to each other in a circle wait until their patience ends.
A process in a selective `receive` counts as idle, since the offer may be what it waits for. So offers that very many of those leave unread can still fill a node, as can messages that they postpone. No cost was measured.

**The last fix.** 300 processes each postponed one offer of 1 MB, and some died of `MAILBOX_OVERFLOW`. Now an idle process refuses too, in the last 32nd of the budget. Offers to busy processes stop long before, so only sends or mail that is left unread take a node that far. `OffersDoNotOverflowTest#ifEachOfManyProcessesPostponesOne` failed without that, and the pipelines of N40 still pass.

**Its cost.** A pipeline waits while sends keep its node within 3% of the budget.
