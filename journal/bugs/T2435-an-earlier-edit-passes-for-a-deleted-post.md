# T2435. The place of an earlier edit passes for a deleted post

**Found by** a model that followed the manual as a new user. A post was edited twice, and deleted by the number of the first edit. The chat answered 204 and the library `GONE`, and the post stayed.

**Cause.** A replacement that holds no longer was emptied to the same form as a withdrawn message, and named its message no more.

**Fix.** Its empty place has a key with the message's offset. `Reviser.withdraw` follows that, and the chat answers 404, as for the latest edit. A further field in `Revision.Withdrawal` lost, since it breaks every pattern that an application has for that record.

**Tests.** `RevisionsTest#anEarlierReplacementStandsForItsMessageToo` and `EditsTest#theNumberOfAnEarlierEditIsThatOfNoPost`.

**What remains.** A place that 0.1.0 has emptied names no message, and is answered as before.
