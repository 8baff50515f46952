# N18. The simulator's check of P3 uses the wrong view

**Found by** the search for bugs at `fd9fed19`, in names and kept processes.

**How it showed.** `bin/verify sim --scenario node --seed 10508137`, at `c786b89c`, reported a message that was handled on a side without a majority. At that moment the side had one. A view that had been agreed before the cut took it away a second later.

**Cause.** The check judged 15 s after the send, by the group of that moment.

**Fix.** A message that was handled is judged by the groups that its side knew in the 3 s before it was handled, since a hold outlasts its group by less than a lease. One that was not handled must have come back, unless some group during its wait had a majority there. This is also stricter than before: a later view no longer excuses a holder.

**Test.** `SeatHistoryTest` has the seed's story, and the cases in which P3 must still be demanded. It tests the rule, which is new code, so it cannot be run against the old check.

**What failed on the way.** To excuse a message whenever any group since 8 s before its send had a majority would have been weaker than the old check.

**Cost.** None; only a check has changed.

**Review.** The old rule and the new one were run side by side in `node`. On 40 fresh seeds they agreed on all 16,976 messages that either held to a refusal. With a bug planted that lets one vote keep a hold, and the other checks muted, both condemned the same 745 handled messages in 24 seeds, and agreed on 4,754 others. By reading, they differ only if the group changes between 3 s before the send and the judging. The new rule is as strict.
