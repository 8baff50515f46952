# W2596. One user's lists of conversations have the others' refused

**Found by** a model's test of the clients on real nodes.

**How it shows.** A user in 520 rooms asks for lists on eight connections. Nine in ten of another user's lists are refused as `overloaded`. By reading, hundreds of connections can use up a node's watches in the same way, and nothing limits the rooms that a user makes.

**Cause.** The budgets are for each node, and not for each user. Five such lists take all of that in `Conversations`.

**Why it is open.** No fix has been tried. Each budget should refuse its largest taker first.

**Test.** `OpenBugsTest#oneUsersListsRefuseNobodyElses` is marked. It runs the case `open/one-user-starves-others-lists` on real nodes.
