# N88. A monitor of a registered name runs out during a long `onIdle` or move

**Found by** a tester of the fix of N74, on real nodes. That fix caused it, and it is open.

**How it showed.** A kept process had registered a name. A monitor of that name was made during an `onIdle` of 12 s, or during a move with a handler of 12 s. It fired `NO_CONNECTION`, although the process lived and was in reach.

**Cause.** Since [N74](N74-a-move-loses-messages-by-a-registered-name.md) such a name is not given out while its process may stop. A monitor waits with the messages, and fires after [4 s](../../docs/names.md#sending) without a holder.

**Fix.** None was built, for lack of time. N74's fix stays, since it ended a loss that was not signalled at all.

**Test.** `AliasesTest#soDoesAMonitor` is expected to fail.

**Cost.** A needless signal.
