# N2558. `NORMAL` hides a dropped message

**Found by** a model's test of the core on real nodes, at `ae0fa7da`.

**How it showed.** A worker sent to a resting entity, or to a name without a holder, and ended. Nothing was handled or came back, and its watcher got `NORMAL`. So it did in a cut, if the worker took 20 ms in `onStop`.

**Cause.** The outbox counted a drop only for `NO_CONNECTION`, and only after the stop hook. An earlier one became a notice that nobody read.

**Fix.** One rule, which no timing changes: an end is `NORMAL` only if each message by name has left, or an `onUndelivered` of the process has taken it back. The process counts the notices that it is owed. After its end every drop counts, also that of a message to a group.

**Test.** `TrueEndsTest#anEndIsNotNormalAfterADropThatTheSenderHasNotHeardOf` and `#norIfTheNoticeIsStillInItsMailbox`.

**Cost, and options that lost.** A process that ignores a drop ends with `SENDS_DROPPED` however much later, and that ends a linked process which traps no exits. Counting only unread notices lost: the same worker would end `NORMAL` or not by whether it had lingered for a moment.
