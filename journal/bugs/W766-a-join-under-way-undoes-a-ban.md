# W766. A join that is under way undoes a ban

**Found by** a model's test of the membership fixes on real nodes. It also shows at `3cbd999b`.

**How it showed.** A member on a slow link sent `join`. The backend withdrew her invitation and got 204 for her removal. She stayed a member.

**Cause.** The join was saved after the removal, on a permission from before it.

**Fix.** `mayJoin` is asked again unless the user has surely taken up no leave of that room since the join began. If it refuses, the join is `unavailable`, and its retry `forbidden`.

**Test.** `JoinDuringABanTest` and `BanTest`.

**Cost.** A second call of the hook for such a join, and for one whose user has just been restarted.
