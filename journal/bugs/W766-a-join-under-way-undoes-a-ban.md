# W766. A join that is under way undoes a ban (open)

**Found by** a model's test of removals on real nodes. `3cbd999b` does the same.

**How it showed.** A member on a link of 600 ms sent `join`. 300 ms later the backend withdrew the invitation that `mayJoin` goes by, and got 204 for the removal. The client got `left`, `live`, and a post made 4 s later. The user stayed a member, though a new join was `forbidden`. It showed in both of two runs, and not without the delay. A room whose hook refuses everybody is not affected.

**Cause.** `Change.join` asks `mayJoin` once. The proposal waits for the client's pong, the removal overtakes it, and `Proposals.consider` takes it up again on the old verdict.

**Options.** None was tried. A join that a removal by others has overtaken could be refused as `unavailable`, so that its retry asks the hook again.

**Test.** `JoinDuringABanTest#theJoinDoesNotUndoTheBan`.
