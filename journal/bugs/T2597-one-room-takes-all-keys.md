# T2597. One room's keys stop the other rooms of its node

**Found by** a model's test of the chat's limits on real nodes.

**How it shows.** An import of 525,000 keyed posts takes 20 s on a heap of 256 MB, and stops. Twelve other rooms then refuse posts as `overloaded` for 115 s. By calculation, the chart's heap needs 37,000 posts a second for this.

**Cause.** One topic may take three quarters of `KeyBudget`, and then no table of over 4 KiB may grow. Keys stay for 135 s.

**Why it is open.** No fix has been tried. One is to refuse the largest tables first.

**Test.** `OpenBugsTest#oneRoomsKeysRefuseNoOtherRoomsPosts` is marked. It runs the case `open/one-room-takes-all-keys` on real nodes.
