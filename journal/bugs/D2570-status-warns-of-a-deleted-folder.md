# D2570. `status` warns of a stale store that has been deleted

**Found by** a model's test of the operator's procedures on real nodes, at `ae0fa7da`.

**How it showed.** A removed node returned, and the operator deleted `state.stale-TIME` as the manual says. `status` went on warning until a restart, and so never allowed a backup.

**Cause and fix.** The warning went by a flag of that start. It now also needs the folder.

**Test.** `PuttingBackSomeFoldersTest#aStoreThatWasMovedAwayIsStaleWhenItComesBack`.
