# D2430. Beside an edit, a save is committed without its message

**Found by** a model's test of bookings on real nodes, with edits and one kill. Three runs lost 63 bookings that the saved counts included, and 12 of those had been confirmed. A retry with the same key booked twice.

**Cause.** The commit after an amendment only tells the seats of it, and takes no records. It did take a waiting save, and confirmed it. The handler's messages went one commit later, or never.

**Fix.** That commit leaves the save waiting too. Two assertions in `HeldLog.Steps.run` say that neither goes without the other. Letting the owed commit take records lost: under a steady flow of edits, none would ever be acknowledged.

**The other pairs.** A state and its reminders are one head. A reminder's removal is a save, so it had this bug and has this fix. A message and its retry key are one record. A notice and its replacements are one record. An export's mark and a topic's limits are promised with nothing else. A `Reviser`'s request reads before it writes, so it never shared its handler's commit, which its Javadoc now says.

**Test.** `SavesBesideEditsTest` draws saves, edits and changes of limits together, and crashes their node. Two of its three seeds failed before, without the assertions.

**Cost.** A save that meets an edit waits for one more commit, as its messages always did.
