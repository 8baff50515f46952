# W2521. A recovery passes over the third copy of a join or a removal

**Found by** a model's test of recoveries on real nodes (`verify/cases`: `restores/removal-is-lost` and `restores/first-join-is-hidden`), and by reading.

**How it showed.** Of four nodes one was stopped, members were changed, and two disks were lost. After `recover`, 13 of 40 removed users were members again for good, if the cluster had had an earlier loss. And 13 of 40 users who had joined their first room signed in without it for 18 s. An erasure in that time would have found no room.

**Cause.** The third copy is a *spare* in shared state, and three paths did without it.

1. Only spares of the stored record's own era were replayed. But a record keeps its era until it is written, so the surviving copy can be several eras older than its spares.
2. A read took a missing record as settled, and did not go to the clerk.
3. The clerk replayed whatever an agreed read gave, even while the node with the spare was away. The next sweep then dropped the spare.

**Fix.** Spares of later eras are replayed too, in order. After a loss, a missing record is read through the clerk, and a rebuild needs a read that is `byAllHomes`. That would make new users depend on every node for ever, so `SpareReplay` rebuilds all records that have spares within seconds of the loss, and notes that in shared state.

**An option that lost.** A link from each spare to the era that its pass found breaks when a clerk dies between the commit and the spare. It would not have covered stored spares either.

**Cost.** Between a loss or restore and that note, users without a record, or with an old one, are `unavailable` while a home of their spares is away. The note needs three nodes, as every change of members does. No format has changed.

**Tests.** `ClerkTest#soDoThoseOfARecordThatWasLastWrittenBeforeAnEarlierLoss`, `#aRecordIsNotRebuiltWhileTheNodeWithItsSpareIsAway` and `ThirdCopyTest#soDoesAUsersFirstJoin`.
