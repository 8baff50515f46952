# W663. A post waits in a socket until its key is forgotten

**Found by** a model's test of the chat.

**How it showed.** A node was paused for 85 s. Its clients moved and sent their posts again. When it went on, it read the old frames and published them a second time.

**Cause.** A frame was dated when it was read. The session also excused any wait behind a slow client.

**Fix.** After a pause of 3 s, `SocketWait` dates a client's frames from before it, until the client has answered a new ping. The server API answers 429 to a POST on a connection that is older than the pause, and closes it. A session refuses a keyed post that is 7 s old, whatever it has waited for.

**Test.** `PostInAPauseTest`.

**Cost.** After such a pause each client gets one ping, and its posts are refused until its pong. The API refuses POSTs for a second.
