# D2555. `status` exits with 0 while shards are stopped

**Found by** models' tests of lost disks on real nodes, at `ae0fa7da`.

**How it showed.** After three nodes had lost `logs`, no room took a post. `status` warned, exited with 0, and said that any node may be restarted. A script that replaces disks went on.

**Cause and fix.** A loss on record was only a warning, from the time when it stopped nothing. Every shard that `View.stoppedShards` counts is now a problem, also in a restore. The warning still says what may be lost.

**Test.** `RecoverTest#statusFailsWhileShardsWaitForTheirLossToBeAccepted`. `PuttingBackSomeFoldersTest` used to wait for a status without problems beside a loss, and now demands the problem exactly then.

**Cost.** A script that waits for 0 before it runs `accept-loss` waits in vain, and must run `recover` first.
