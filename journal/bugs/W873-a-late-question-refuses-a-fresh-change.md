# W873. A late question has a fresh change of a member refused

**Found by** a model's reading of the code, for other causes of the 503 in [W700](W700-a-fresh-change-is-taken-for-an-old-one.md).

**How it showed.** A `DELETE` that was sent after a `PUT`'s 204 could get 503 on a busy node.

**Cause.** The user says for how long it has taken up no opposite change. `Enrolment` compared that with the request's age when the question arrived, so the question's own way counted against the request.

**Fix.** A request fails only if it was already too old when it was proposed. In doubt it is proposed again.

**Test.** `LateQuestionTest`.

**Cost.** One more try, of 100 ms, in such a doubt.
