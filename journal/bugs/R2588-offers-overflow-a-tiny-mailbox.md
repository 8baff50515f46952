# R2588. Concurrent offers overflow a very small mailbox

**Found by** a model's test of the library on real nodes.

**How it showed.** 200 threads only `offer` to a local process whose mailbox takes four messages. It died of `MAILBOX_OVERFLOW`. On three cores, limits of 6 and more held.

**Cause.** `Offers` checked for room and then delivered. Any number of threads could find the same room.

**Fix.** An offer to a local mailbox, by pid or by name, looks at the count and raises it in one atomic step (`Mailbox.offerAs`). One that comes too late tries again, within its patience.

**Test.** `RacingOffersTest`. On real nodes it is the case `moves/offers-overflow-a-small-mailbox`.

**Cost.** A compare-and-set in place of an add, which was not measured. An overdraft for each offer lost: it takes a lock of the whole node, and a process that postpones a message while it is over its limit would still die.
