# T40. A move whose copy fails forgets the keys, so a retry is published twice

**Found by** the chat's outside checker, with seed 19201 at `9fd07ff5`.

**How it showed.** A post was accepted, and its retry with the same key 9 s later was published again in the same epoch. Live clients got both.

**Cause.** The room had moved, and its old node was paused after it had handed over the header. The copy of the messages failed, so the new owner counted them as evicted, and forgot their keys although it had them. A second move during a copy did the same.

**Fix.** The keys of messages that are not copied are kept as `BareKeys` until those messages would have expired. They travel with the header in later moves.

**Test.** `TopicLogTest#keysOutlastAFailedCopyAndFurtherMovesUntilTheyAreTooOld`, which failed without the fix.

**What failed on the way.** Nothing.

**Cost.** A header has one more field, so the wire's version is now 6. Such keys take under 50 bytes each outside the store's budget, and a topic keeps only the newest 65,536. The retry no longer brings the message to a subscriber that missed it, which has its `Gap` as before. A message that is evicted for want of room still takes its key with it, as documented.

**Review.** The chat's checker passed once with seed 19201, although its faults fell at other times than before. In 40 simulated runs of two moves each, the old owner was paused, crashed or reset during the move. Of 4,740 retries in the same epoch, 2,042 were published again without the fix, and none with it.
`MovingALongLogTest#keysOutlastACopyThatAPauseBreaks` keeps one such story, and fails without the fix. The scenario `topics` passed 200 fresh seeds, but it excuses a key that is forgotten after a fault, so it could not have found this bug.
