# R2588. Concurrent offers overflow a very small mailbox

**Found by** a model's test of the library on real nodes.

**How it shows.** 200 threads only `offer` to a local process whose mailbox takes four messages. It dies of `MAILBOX_OVERFLOW`. On three cores, limits of 6 and more held.

**Cause.** `Offers` checks for room and then delivers. `LocalPid.admit` allows for that race in bytes, but not in the count.

**Why it is open.** No fix has been tried. One is to reserve the place as it is checked.

**Test.** `OpenBugsTest#offersOverflowNoSmallMailbox` is marked. It runs the case `open/offers-overflow-a-small-mailbox` on real nodes.
