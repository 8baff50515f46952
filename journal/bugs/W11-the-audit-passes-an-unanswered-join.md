# W11. The benchmark's audit passes a join that is never answered

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** A story with no event, and a join that had no answer or an `unconfirmed`, drew no complaint.

**Cause.** The load made up an `unconfirmed` after 10 s, and also when a session ended. The audit took that, or no answer, as a doubt that needs no explanation.

**Fix.** The ledger has only what happened: no answer, the answer, or the new `CLOSED` if the session ended first. An answer that comes after the 10 s is entered as unconfirmed. A change without an answer is a violation,
unless a kill or a drain took its client's node when the answer was due. After the warm-up, each unconfirmed change needs an event or an overload.

**Test.** `UnansweredChangeTest`. Two older stories had such a change by the way. That of `FaultCheckTest` now has a reset to explain it, and that of `MembershipCheckTest` expects the second complaint.

**What failed on the way.** Nothing.

**Cost.** A ledger has one more kind of answer. Any event that is felt explains an unconfirmed change, whichever nodes it touches, since the audit does not know a user's homes.

**Review.** By reading, each changed check and story is at least as strict as before. But a join that had no answer for any time was excused if its session ended later.
It is now entered as unconfirmed if its session was still open after the 10 s, and so needs a cause; `RequestsTest` failed before. `MembershipCheckTest` now also says what its second complaint is.
