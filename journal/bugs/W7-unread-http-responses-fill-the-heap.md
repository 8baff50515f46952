# W7. A stranger without a token can fill the gateway's memory with unread HTTP responses

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** One socket that sent requests with a body, and read nothing, added 365 MB to a node in 9 s.

**Cause.** Netty's aggregator answered each such request with 413 by itself, and kept the connection. `Handshake`, which allows one request, never saw them.

**Fix.** The aggregator writes nothing of its own, also not for `Expect`. A request with a body gets one 413 from `Handshake`, and every response is followed by a close that does not wait for the peer.

**Test.** `UnreadResponsesTest`, with one more control: chunked requests that expect a `100 Continue`, which did no harm before either.

**What failed on the way.** Nothing.

**Cost.** None that is known; not measured.

**Review.** By reading only: every response to a request that is no upgrade is followed by a close.
