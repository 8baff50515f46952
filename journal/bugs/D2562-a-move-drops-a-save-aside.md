# D2562. A move loses what `onStop` has saved aside

**Found by** a model's test of the core on real nodes, at `ae0fa7da`.

**How it showed.** After SIGTERM of one node, up to 193 of its 1,000 entities started again with their old value.

**Cause and fix.** The process ends without waiting for a save aside, and the name went on before the commit. The log now keeps the name until that commit has ended, as it does for a durable topic's messages.

**Test.** `SavedStoriesTest#whatAStopHookSavesAsideOutlastsAMove`.

**Cost.** Such a move takes one commit longer.
