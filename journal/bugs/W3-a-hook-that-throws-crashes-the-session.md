# W3. If `mayJoin` throws for some name, one user can stop any node in five seconds

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** With a hook that parses the room's name as a number, a join of `lobby` closed the connection. Ten thousand of those stopped the node.

**Cause.** The hook was called inside the session, and nothing was caught. Each crash counted towards the limit of [W4](W4-slow-clients-stop-their-node.md).

**Fix.** A throw, a null future and a null answer are each a failed future, so the join is refused as `unavailable`. The failure is logged at the level debug, since clients can cause any number.

**Test.** `ThrowingHookTest`, whose second test is a race. `FailingHookTest` has each kind of failure, and has 12,000 open sessions join at once, which is no race.

**What failed on the way.** Nothing.

**Cost.** None that is known; not measured.

**Review.** By reading only: each way in which `mayJoin` can fail ends in a failed future. A hook that blocks holds up only its session.
