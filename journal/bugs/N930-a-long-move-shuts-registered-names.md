# N930. In a long move, an entity's registered names take no messages

**Found by** a model's comparison of the tests with those of `54a85b3e`. There this story demanded that no message comes back. It was later changed to accept that.

**How it showed.** An entity with four minutes of work was asked to move. It still ran, and still held a name that it had registered. Of 200 messages to that name, 170 came back to `onUndelivered`. None was lost in silence.

**Cause.** After the [last try](../addressing.md#tries) of a move, messages by the entity's own name go to its successor's mailbox. A registered name has no successor, since the next run may never register it. So it counts as vacant until the old run has ended.

**Fix.** None yet. Letting such messages in again could keep the move from ever ending, and holding them at their senders brings back sends that outlive a process.

**Test.** `AliasesTest#noneComesBackWhileTheHolderStillWorks`, marked.

**Cost.** None.

**A design that was not built.** After the last try the registered names could stay open until the run has worked off what it then had, and be recalled only then. That ends, and would pass the test. But in a drain the node has a deadline, so a message that now comes back to its sender could instead die in the old mailbox ([N94](N94-a-long-backlog-is-cut-off.md)).
