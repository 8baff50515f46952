# W700. A fresh change of a member is taken for an old one

**Found by** a model's reading of the code, after `ServerApiTest` had got one 503. Whether that 503 had this cause is not proven.

**How it showed.** Just after the API's loop had stood still for half a second, a `PUT` got 204, and the `DELETE` that followed on the same connection got 503.

**Cause.** W691's fix dated every request of the next 240 ms from before the standstill. The wait in the lobby was likewise added to all requests of a connection's first second.

**Fix.** A request is no older than the last response that its connection had got when it was read.

**Test.** `ServerApiTest#aChangeThatFollowsAnAnswerIsNotTakenForOneFromBeforeAStandstill`.

**Cost.** None. Opposite changes on two connections within those 240 ms can still get a 503.
