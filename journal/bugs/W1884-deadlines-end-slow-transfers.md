# W1884. Deadlines end transfers that are making progress

**Found by** a case that was modelled on reports about similar systems, on three real nodes. At 64 kbit/s a page of history took 20 seconds, and the client called the node silent after 15.

**Cause.** A WebSocket's API shows nothing of a message until it is whole, in either direction. Smaller pages would have left `signed_in`, lists of members and long posts as they were.

**Fix.** A client may ask for long messages in pieces. The server says `receiving` during a slow upload, extends the time to sign in, and counts pongs as progress. A client gives up an answer only after a ping has shown that the link is clear. The server API's idle time counts progress in both directions.

On real nodes, a post of 21 KB at 6 kbit/s was then accepted in 49 s, and one during a replay at 64 kbit/s in 46 s.

**Kept.** The server API refuses a post with a key that took 7 seconds to arrive, since its room might have forgotten the key.

**Tests.** `SlowLinkTest`, and the two cases under W1884 in `client.test.js`, which both clients run.
