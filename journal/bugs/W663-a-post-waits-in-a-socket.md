# W663. A post waits in a socket until its key is forgotten

**Found by** a model's test of the chat.

**How it showed.** A node was paused for 85 s. Its clients moved and sent their posts again. When it went on, it read the old frames and published them a second time.

**Cause.** A frame was dated when it was read. The session also excused any wait behind a slow client.

**First fix.** After a pause of 3 s, `SocketWait` dates a client's frames from before it, until the client has answered a new ping. A message in fragments is as old as its first. The server API answers 429 to a POST on a connection that is older than the pause, and closes it. A session refuses a keyed post that is 7 s old, whatever it has waited for.

A frame may also be held up on its way. So each client gets `DatedPings`, and what is read behind a pong was sent after its ping. A keyed post is refused unless that ping is under 60 s old, or 20 s with posts only in memory. A topic kept a key 15 s longer than that, until [W1014](W1014-a-held-retry-is-published-twice.md). The server API refuses a keyed POST whose first bytes came 7 s ago.

**Test.** `PostInAPauseTest` and `DatedPingsTest`. While it was marked, `andWhatIsHeldUpWholeWhileNoPingIsDue` held its post for 10 s, which no key is too short for. It now holds it for 20 s, where a key lasts 35 s and the node may take 12 more.

**Cost.** After such a pause each client gets one ping, and its posts are refused until its pong. The API refuses POSTs for a second. Every client is pinged each 29 s, where only silent ones were each 30 s, and its keyed posts are refused if it is 31 s behind in its reading. With posts only in memory those times are 9 s and 11 s.

**What that left.** A POST to the server API that a proxy held whole for longer than its key lasted was published twice, and so was any late `submit`. No node can date such a request.

**Second fix.** [A try is judged by a position, and a stored key lasts as long as its message](../late-retries.md). `SocketWait` is gone. `DatedPings` stays for posts that bring no position.

**Test.** `RetryKeysTest#aDurableKeyLastsAsLongAsItsMessage` published the retry again before. It replaces the marked test, which demanded that a held request be dated. `#aRetryWithAPositionIsRefusedOnceItsMessageAndItsKeyHaveGone` covers what outlasts its message. Two tests of `PostInAPauseTest` demanded a refusal after 3 and 7 s, when the key is surely known. One now demands that the post appears once, and the other is replaced by a test of `too_late`.

**Third fix, for held requests.** The cure of [W691](W691-an-abandoned-request-undoes-a-removal.md) was first declined here for its price, and is now built. After `finalize`, the server API sends a keyed post without a position with `Position.ORIGIN`. A durable room that has every post since its beginning lets it pass. Any other answers a retry from its keys, and a key that it does not know gets 428 with the room's head as its tag. Nobody receives the 428 of a request that was given up. The key is looked for once more after the head was read, so no other try lies before the tag.

**Its cost.** In a room of which a post has expired or was erased, and in every room in memory, a backend's keyed post takes two requests unless it brings `after`. A backend that ignores the 428 can no longer post there, so that is a step of the upgrade.

**Its tests.** `HeldTextsTest#aPostWhoseKeyMayHaveBeenDroppedNeedsATag`, `RetryKeysTest#fromTheOriginANewKeyPassesOnlyWhileADurableTopicHasEveryMessage`, and the checker's rule `key`.

**Still open.** A sender's *own* retry, made anew without a position after its first message has expired, is published again. `RetryKeysTest#norIsOneWithoutAPositionPublishedAgain` is marked for that. So is a request that is held for the 30 days after which an empty room is forgotten.

**Why no node can mend that.** Take one run in which a program sends a key again after its message has expired, and another in which the expired message had a different key. The node has the same disks and gets the same bytes in both, and must refuse in the first and publish in the second. A 428 does not help, since this sender is there to follow it. Only keeping every key for ever would, or refusing every key without a position, which a program can ask for with `Position.ORIGIN`.
