# S220. A crash just after a store is set aside forgets that, and so the salvage

**Found by** a separate model review of [the horizon](../the-horizon.md), before any release had it.

**How it showed.** Three stale homes set their stores aside and crashed before their new stores were stamped. Those then passed for whole, so the shard read as empty, and no loss was recorded.

**Cause.** Until the new store's first turn, only memory said what it had replaced. The same held for a damaged store.

**Fix.** A store that is empty and has no stamp takes its stamp from what was last set aside. That is the folder's name, which the rename itself writes. An old folder no longer overrules a stamp that says more.

**Test.** `FormerMembersTest#theyKeepItAlsoIfTheyCrashAsSoonAsTheirStoresAreSetAside`.

**What is left.** If `state` is a mount point its files are moved one by one. A crash in the middle splits them between two folders, and nothing is salvaged. The loss is then recorded.
