# N930. In a long move, an entity's registered names take no messages (partly open)

**Found by** a model's comparison of the tests with those of `54a85b3e`. There this story demanded that no message comes back. It was later changed to accept that.

**How it showed.** An entity with four minutes of work was asked to move. It still ran, and still held a name that it had registered. Of 200 messages to that name, 170 came back to `onUndelivered`. None was lost in silence.

**Cause.** After the [last try](../addressing.md#tries) of a move, messages by the entity's own name go to its successor's mailbox. A registered name has no successor, since the next run may never register it. So it counts as vacant until the old run has ended. And the last try came needlessly: cheap messages that piled up behind the long handlers looked like overload.

**Fix.** For an entity with a registered name, each message of the backlog that it had at the beginning counts as progress, whatever has come since. So it catches up and moves in an ordinary try. If its node closes first, what it has let in [goes to its successor](../inherited-mail.md).

**Test.** `AliasesTest#noneComesBackWhileTheHolderStillWorks` was marked, and passes.

**Cost.** Such an entity that is truly overloaded has its last try later, by the time of that backlog.

**Still open.** An entity that does not catch up still has a last try, and its registered names are vacant from then on. Each message comes back to its sender. `AliasesTest#norWhileItIsGivenMoreThanItCanDo` is marked. These were worked out on paper, and not built:

| Option | Why it lost |
| --- | --- |
| Keep only the registered names open after the last try | A sender's message by the entity's name waits in the successor, and its next one by the registered name overtakes it. A wrong order is worse than a message that comes back |
| End the run at the last try, and pass all its mail on | The calls in its backlog, which are now answered, would fail, and its callbacks be lost |
| Give the senders the successor's pid | A process that has not started, and may never register the name, would be its holder for them and for their monitors |

The name is also vacant from the stop hook until the successor has registered it, as in any restart. `#aRegisteredNameHasNoHolderOnceTheMoveHasCommitted` demands only that.
