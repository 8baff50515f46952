# Clients that misbehave

**The problem.** A session hands each post to its client. A socket can take for ever, and a client can send anything at any
pace. Neither may cost another client a post, and no client may miss one without knowing.

**A client that does not read.** Three ways were weighed; only the last was built.

- *Block the session* until its mailbox overflows. It is safe, but each such client holds a thread and up to 16 MiB.
- *Drop posts, and send a `gap`.* Answers and presence cannot be dropped in that way, and the notice has to pass through the
  socket that is full.
- *Close.* A client must cope with a close anyway, and the invariant is one sentence: it gets a prefix.

A bound of 1 MiB a connection does not bound a node, so there is one for all, past which a client may have only 4 KiB waiting.
Reading that again showed a hole: the bounds were checked only when something was sent. Clients could fill their buffers to just
under the limit, fall quiet but for a ping, and so keep everybody else on 4 KiB for good. Now 10 s without progress also closes.

**A flood.** The bucket is charged for each frame before fragments are put together, since pings and empty fragments never become
a message. It can be overdrawn, so a client that is merely eager gets errors, and only one that ignores them is closed. Netty's
`WebSocketServerProtocolHandler` is not used: it answers pings past our accounting, and closes at once on an error, where we
wait 2 s so that the reason is not lost to a reset. Connections that have not signed in are counted apart, oldest out first.

Listing what else one client could make grow found the rooms of a user, which had no bound. They now stop at 1,000.

**Can the tests fail?** All 27 passed at their first run, which proves little. So eight bugs were planted together: no check of
the signature, no `too_fast`, no `gap`, a session left behind, dropping in place of closing, no check of `Host`, the demo's files
kept, and a post set as HTML. Each failed a test. But the test of a client that stops reading, which was meant to catch the
dropping, passed: the 10 s rule closed that client before it could see the hole. The test that was missing has a client fall
behind and then read on.

**Later** the gateway was [measured, and made cheaper](through-real-sockets.md). Its limits stayed.
