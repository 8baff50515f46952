# W10. Joins that do not wait for each other pass the limit of 1,000 rooms

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** A user in 999 rooms sent 100 joins at once, and was then in up to 1,099.

**Cause.** The limit was compared with the rooms that the replica showed, which lack the joins being written.

**Fix.** Joins that are under way, or acknowledged and not yet shown, count too (`Memberships.isFullWithout`). So do those that ended `unconfirmed`, until a later join or leave of that room is acknowledged (`UnconfirmedJoins`).

**Test.** `MembershipRulesTest#joinsThatDoNotWaitForEachOtherStopAtTheLimitToo`. In `LateJoinTest` an unconfirmed join takes effect after the next, which failed before.

**What failed on the way.** The first fix did not count unconfirmed joins.

**Cost.** An unconfirmed join that never takes effect holds a place until the client leaves that room, or the user restarts. Speed was not measured.

**What is left.** A user that has been restarted or moved does not know of its predecessor's unconfirmed joins. `LateJoinTest#norDoesOneThatAnEarlierRunOfTheUserHasMade` shows that, and is expected to fail.
The successor reads the same whether or not any number of joins wait beyond a cut. To be safe it would have to refuse all joins while any node is away, or each join would have to write a reservation first. Neither was built.
An import can pass the limit too.
