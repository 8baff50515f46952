# W663. A post waits in a socket until its key is forgotten (partly open)

**Found by** a model's test of the chat.

**How it showed.** A node was paused for 85 s. Its clients moved and sent their posts again. When it went on, it read the old frames and published them a second time.

**Cause.** A frame was dated when it was read. The session also excused any wait behind a slow client.

**Fix.** After a pause of 3 s, `SocketWait` dates a client's frames from before it, until the client has answered a new ping. The server API answers 429 to a POST on a connection that is older than the pause, and closes it. A session refuses a keyed post that is 7 s old, whatever it has waited for.

**Test.** `PostInAPauseTest`.

**Cost.** After such a pause each client gets one ping, and its posts are refused until its pong. The API refuses POSTs for a second.

**What is open.** A frame that is held up on its way to a running node is still dated when it is read. If its client has sent the post elsewhere meanwhile, and the delay outlasts the key, it would be published twice. A connection that is wholly silent is closed after 60 s. `PostInAPauseTest#soIsWhatWasHeldUpOnItsWay` shows the wrong date, with a post whose end comes 7 s late; it does not wait for the repeat. A fix needs a proof of each frame's age, such as regular challenges. That was not tried.
