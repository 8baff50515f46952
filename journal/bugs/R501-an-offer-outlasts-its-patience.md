# R501. On busy cores an offer outlasts its patience

**Found by** `CrowdOfOffersTest` in a whole run on a slow host: 30,000 processes that offer with a patience of 1 s had not ended after 60 s.

**Cause.** An offer added up the pauses that it asked for, and not the time that passed. So it always tried about 50 times, however long each pause lasted.

**Fix.** It also reads the clock.

**Test.** That one, unchanged.
