# T21. A plain topic on a node of an old version strips new fields

**Found by** a model review, on real nodes of two versions.

**How it showed.** A node of version 2 published a record with a new field to 30 plain topics, and subscribed to them. In the third of them that a node of version 1 owned, the field arrived empty, with no signal.

**Cause.** The message went to the topic's entity as an object. So the owner decoded it with its own version, and encoded it again for the log.

**Fix.** The publisher sends the bytes that it had already made to check the message, and the owner logs and sends those (`Frame.Verbatim`). It still decodes them, to check the type and for its own subscribers.
An entity's topic is as it was: there the application's own code on the owner makes the message.

**Test.** `UpgradedTopicsTest`, on three real nodes. It was seen to fail without the fix.

**What failed on the way.** Nothing.

**Cost.** Protocol: a request to a plain topic holds bytes, which earlier builds reject. A message that the owner cannot read is now `Rejected`, with the reason. Subscribers on the publisher's node get a copy even if that node is the owner. Speed was not measured.
