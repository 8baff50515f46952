# D2569. `export --after` skips messages after a restore

**Found by** a model's test of restores on real nodes, at `ae0fa7da`.

**How it showed.** Given the archive's last position, which the restore had lost, it exported 5 of 25 later messages and exited with 0.

**Cause and fix.** It went by the offset alone, which the new epoch had given again. It now begins where the position's epoch has ended, or at the start if the topic does not know that epoch.

**Test.** `StoredDataTest#anEmptiedArchiveIsFilledAgainFromTheStartOrAPosition`.
