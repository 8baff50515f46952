# N2558. `NORMAL` hides a dropped message

**Found by** a model's test of the core on real nodes, at `ae0fa7da`.

**How it showed.** A worker sent to a resting entity, or to a name without a holder, and ended. Nothing was handled or came back, and its watcher got `NORMAL`. So it did in a cut, if the worker took 20 ms in `onStop`.

**Cause.** The outbox counted a drop only for `NO_CONNECTION`, and only after the stop hook. An earlier one became a notice that nobody read.

**Fix.** One rule, which no timing changes: an end is `NORMAL` only if each message by name has left, or the process has learned of its drop. `UnheardDrops` counts them. An `onUndelivered` takes one back, and the `Down` of any name speaks for all that was sent before it was taken. The first form knew only the former, and a model's test of it found that a script which monitored the name and sent again still killed its parent. After its end every drop counts, also that of a message to a group.

**Test.** `TrueEndsTest#anEndIsNotNormalAfterADropThatTheSenderHasNotHeardOf` `#norIfTheNoticeIsStillInItsMailbox` and `#soDoesAScriptThatHasLearnedOfTheDropFromAMonitor`.

**Cost, and options that lost.** A process that ignores a drop ends with `SENDS_DROPPED` however much later, and that ends a linked process which traps no exits. Counting only unread notices lost: the same worker would end `NORMAL` or not by whether it had lingered for a moment.
