# W38. Watches use up a node's subscriptions, and other sessions and users crash

**Found by** a model review of the chat, on real nodes, with no fault.

**How it showed.** 999 connections to one node each watched 1,000 users. The 750th user that then signed in got no answer, since its process crashed at each start. Another client's first `watch` crashed its session.

**Cause.** A node has a million subscriptions to shared state. Each watch and each user takes one, only a session's watches were bounded, and neither expected the exception.

**Fix.** `WatchBudget` lets a node's sessions have 500,000 watches, and the last 100,000 only as one of a session's first ten. A watch counts until its subscription ends, so a killed session gives its share back. One that finds no room, or no subscription, is answered with `watch_refused`. The demo's page then shows the user as unknown, and not as offline.

**Test.** All three tests in `WatchBudgetTest` failed with the budget's check taken out.

**What failed on the way.** Nothing.

**Cost.** One more notice in the protocol, and a future for each watch. A node serves half as many watches. Greedy clients can still have others' watches refused: those beyond ten with 400 connections, and all with 10,000 more. With a full budget, a node has subscriptions for 500,000 users.

**The second fix.** A greedy session kept what it had, so a newcomer got only its first ten. Now, once all watches are taken, a new one displaces the newest of the user who has the most, on all devices together. That user gets `watch_refused`, which both clients already retry. The reserve for first watches is gone. `WatchBudgetTest#norDoesAUserKeepOthersFromAsManyAsItHasOnAllItsDevices` shows it.

A share for each user would only double the users that it takes, and a share of what is free leaves nothing after a few hundred of them.

**Its cost.** About 100 bytes and one short lock for each watch. A watch that was granted can be taken away.
