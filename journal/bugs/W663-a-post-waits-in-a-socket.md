# W663. A post waits in a socket until its key is forgotten (partly open)

**Found by** a model's test of the chat.

**How it showed.** A node was paused for 85 s. Its clients moved and sent their posts again. When it went on, it read the old frames and published them a second time.

**Cause.** A frame was dated when it was read. The session also excused any wait behind a slow client.

**Fix.** After a pause of 3 s, `SocketWait` dates a client's frames from before it, until the client has answered a new ping. It does the same if a client was pinged for its silence, and something comes 10 s later that is not the pong. A message in fragments is as old as its first. The server API answers 429 to a POST on a connection that is older than the pause, and closes it. A session refuses a keyed post that is 7 s old, whatever it has waited for.

**Test.** `PostInAPauseTest`.

**Cost.** After such a pause each client gets one ping, and its posts are refused until its pong. So are those of a silent client that is 10 s behind in its reading. The API refuses POSTs for a second.

**What is open.** A frame that is held up whole for under 40 s is still dated when it is read, and so is one on a connection whose delay grows while it keeps delivering, and a POST that is held up on its way. If the post was sent elsewhere meanwhile, and the delay outlasts the key, it is published twice. Under 40 s that takes a server that keeps posts only in memory and is short of it. `PostInAPauseTest#andWhatIsHeldUpWholeWhileNoPingIsDue` shows the wrong date; it does not wait for the repeat. A fix needs a challenge to each client every few seconds, or a round trip before a post. Neither was built.
