# T636. An export passes over a message that its node cannot decode

**Found by** models' tests of deploys on real nodes, at `3cbd999b`.

**How it showed.** A topic moved to a node of the older version. Its exporter got a `Gap` for a message with a new enum constant, and no exporter ever got the message.

**Cause.** The stored mark rose past whatever had been read, decoded or not.

**Fix.** The mark stops before that message. The node warns, and tries that topic again every 10 s. Other topics go on.

**Test.** `UnreadableMessagesTest#itsExportWaitsForAVersionThatCanReadItWhileOtherTopicsGoOn`.

**Cost.** A message that no version can decode holds up its topic's export until it expires.
