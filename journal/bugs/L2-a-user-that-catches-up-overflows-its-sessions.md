# L2. A user that catches up overflows the sessions of clients that are not slow

**Found by** the search for bugs at `fd9fed19`, under the benchmark's load.

**How it showed.** In `steady`, sessions died of `MAILBOX_OVERFLOW` with no fault. One mailbox went from 2,049 to 4,097 messages in 14 ms.

**Cause.** A topic lets 50,000 messages wait for a user, and the user passed them all on at once to sessions that take 4,096.
A second way was found by reading: nothing bounded a session's open posts, and a room that had fallen behind sent all their receipts at once. The benchmark's busiest posters make thousands a second.

**Fix.** The user paces each session (`Audience`). After every 256 messages, or fewer long ones, it sends a mark that the session answers. With six unanswered, it holds that session's messages back, in order, and sends 256 more for each answer.
When something has waited for 10 s, the user has the session's node look whether the session stays inside calls of its client (`Blockages`, [W18](W18-a-quick-client-is-taken-for-a-blocked-one.md)). Only then is it sent all regardless, so a client that blocks still loses its session, and a session that is merely behind stays paced.
Beyond 64 open posts, a session takes its receipts as callbacks, which count against no mailbox.

**Test.** `BacklogOfAUserTest`, whose `orForTwelve` was expected to fail and now passes. `BurstOfReceiptsTest` failed before. `AudienceTest` has the order of what is held back, and `SlowCrowdTest` the clients that block.

**What failed on the way.** The first fix sent all that had waited for 2 s, and then for 10 s, whoever was to blame. With 2 s, sessions overflowed in two runs of three.
With 10 s, at `b6d330cc`, `steady --cpus 0-11 --rate 800000` passed twice and failed once: six mailboxes overflowed 5 to 10 s into the warm-up, and 5,091 posts failed. That is too early for anything to have waited 10 s, and fits the receipts.

**Cost.** One request for each session and 256 messages, about 70 bytes for each session by count, and two writes of a counter for each delivery; speed was not measured. A slow client is found out about 11 s later.
What is held back does not count towards the node's budget for mailboxes: it is at most 100,000 references for a session, and one that is further behind than that still overflows.
With over 64 posts open, their answers may come in another order.

**At full size.** The posts that failed were last answered `OVERLOADED`, which is what a node that is behind is meant to say. At `1cc6ff05` no mailbox overflowed and no post failed in three runs, where `83554cf6` overflowed in two. One of the three still failed its audit for 338 retried posts, which we count under O4. See [the runs](../past-benchmark-runs.md).
