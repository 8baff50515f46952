# N88. A monitor of a registered name runs out during a long `onIdle` or move

**Mended** by [the design of addressing](../addressing.md). No try keeps a look-up waiting for over a second, so the monitor finds the living process (`AliasesTest#aMonitorThatIsMadeInASlowMoveTellsOfThatMove`). The rest of this page tells of the code before that.

**Found by** a model review of the fix of N74, on real nodes. That fix caused it.

**How it showed.** A kept process had registered a name. A monitor of that name was made during an `onIdle` of 12 s, or during a move with a handler of 12 s. It fired `NO_CONNECTION`, although the process lived and was in reach.
So did a monitor of the kept name itself in a slow move.

**Cause.** Since [N74](N74-a-move-loses-messages-by-a-registered-name.md) such a name is not given out while its process may stop, as a kept name never was. A monitor waits with the messages, and fires after [4 s](../../docs/names.md#sending) without a holder. A reprieve was only for messages.

**Fix.** A node that gets a reprieve for a name, and has monitors waiting for it, asks the reprieve's sender for the holder without caching it. If that process lives, those monitors watch it, and the messages wait on.
A reprieve comes after 1 s for a registered name, and for a kept one in a long handler, stop hook or `onIdle`.

**What is left.** A monitor of the kept name still runs out while the process waits for callbacks or for a slow node, since no reprieve comes then. The cure for that was part of [N93](N93-a-message-expires-while-a-recall-waits.md)'s, which was undone. `AliasesTest#soDoesOneOfTheKeptNameWhileTheProcessWaitsForCallbacks` is expected to fail.

**Test.** In `AliasesTest`, `#soDoesAMonitor`, the seven cases of `#aMonitorThatIsMadeInASlowMoveTellsOfThatMove` and `#suchAMonitorFiresInTimeIfTheNodeIsLost` all failed without the fix. It was not run on real nodes.

**What failed on the way.** Nothing. The monitor was not given more time instead, since its maker's later sends to the holder's pid wait behind it.

**Cost.** One more question for each reprieve that finds a monitor waiting. A monitor of a kept name that is made in a slow move fires with that move's reason, where it could have waited for the successor.
It still fires after 4 s if the process is dead by then and has no successor yet.

**Review.** On three real nodes, 12 monitors of kept names were made during stop hooks of 24 s. All fired `NO_CONNECTION` after 4 s without the fix, and `Kept.MOVED` at the end of the move with it.
Calls by name in slow moves were answered as before. Calls, topics and the chat make no monitors of names. A holder that died while it was being asked for gave the wrong reason, which is fixed as [N101](N101-a-monitor-in-a-move-fires-no-process.md).
