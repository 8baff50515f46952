# W10. Joins that do not wait for each other pass the limit of 1,000 rooms

**How it showed.** A user in 999 rooms sent 100 joins at once, and was then in up to 1,099.

**Cause.** The limit was compared with the rooms that the replica showed, which lack the joins being written.

**Fix.** Joins that are under way, or acknowledged and not yet shown, count too (`Memberships.isFullWithout`).

**Test.** `MembershipRulesTest#joinsThatDoNotWaitForEachOtherStopAtTheLimitToo`.

**What failed on the way.** Nothing.

**Cost.** Not measured. A join that ended `unconfirmed` and takes effect later can still pass the limit, and so can an import.

**Review.** **Partly fixed.** `LateJoinTest` has an unconfirmed join take effect after the next, and the user is then in 1,001 rooms. It is expected to fail.
To count such joins was dropped on paper: they may land at any time or never, so a user would be refused rooms that it may have, and a restarted user would not know of them.
