# L2. A user that catches up overflows the sessions of clients that are not slow

**How it showed.** In `steady`, sessions died of `MAILBOX_OVERFLOW` with no fault. One mailbox went from 2,049 to 4,097 messages in 14 ms.

**Cause.** A topic lets 50,000 messages wait for a user, and the user passed them all on at once to sessions that take 4,096.

**Fix.** The user paces each session (`Audience`). After every 256 messages, or fewer long ones, it sends a mark that the session answers. With six unanswered, it holds that session's messages back, in order, and sends 256 more for each answer.
What has been held for 10 s is sent regardless, so a client that blocks still loses its session. The user's other sessions are not held up.

**Test.** `BacklogOfAUserTest`, and `AudienceTest` for the order of what is held back.

**What failed on the way.** Two ways were dropped on paper. `offer` waits for a round trip if the session is on another node, and encodes each post once for each session.
Leaving posts out, for the reader to fetch, would keep a blocked client's session for ever, live and behind.

**Cost.** One request for each session and 256 messages, and a slow client is found out about 10 s later; not measured. What is held back does not count towards the node's budget for mailboxes: it is at most 100,000 references for a session.
A session that gets no worker for 10 s while over 4,096 posts come for it still overflows.

**Review.** **Partly fixed.** By reading, what is held back keeps its order and is bounded. But the user's patience was 2 s at first. With that, sessions still overflowed in the first 5 s of `steady`'s warm-up, in two runs of three,
and so did one that `BacklogOfAUserTest` held up for 3 s. It is 10 s now, and that story passes. A session that stands still for longer looks to its user like one whose client blocks, and still overflows:
`orForTwelve` shows that, and is expected to fail. The client is told, and may come back with its positions.

**At full size.** **It still happens.** With the 10 s, at `b6d330cc`, `steady --cpus 0-11 --rate 800000` passed twice with no overflow, and failed once. Six mailboxes overflowed 5 to 10 s into the warm-up, and 5,091 posts failed;
the report's example was due as the warm-up began, and was last answered `OVERLOADED` 9.5 s later. Nothing was lost. We did not trace why, nor whether the longer patience is what failed those posts.
See [the runs](../../docs/performance.md).
