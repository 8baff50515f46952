# W875. A return that races a leave gets a needless gap

**Found by** a model's random test of joins, leaves and returning clients on real nodes.

**How it showed.** Once in 843 returns, a client got a lost `invalid_position` gap between two stays in place of `left` with `rejoined`. It had missed no post.

**Cause.** When a session sees a membership end, it reads the spans again. A page that arrived meanwhile was judged without any, so nothing showed that the earlier stay was complete.

**Fix.** Such a page is dropped, and read again once the spans are known.

**Test.** `UnseenMembershipsTest#aLeaveThatRacesTheReturnCausesNoGap`.

**Cost.** One more page in that race.
