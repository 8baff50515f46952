# N230. A successor beyond a cut waits for two leases

**Found by** `SuccessorTest`, when another change moved its run by 40 ms, before [successors](../the-successors-mailbox.md) were released.

**How it showed.** Both nodes of a move were cut off just before the release. The successor took mail for 5.85 to 6.02 s after the cut, in eight seeds, although the majority could run the entity after 3 s. The loss was signalled only then.

**Cause.** The old node took 3 s to learn that no majority had reserved the name. It then told the heir to go ahead all the same, and the heir waited for as long as a reservation lasts.

**Fix.** The heir is told whether the name is reserved. If it is not, the successor ends at once.

**Test.** `SuccessorTest#anHeirThatCannotWinTheNameSaysSoWithinALease`, which now allows 4 s and not 6.
