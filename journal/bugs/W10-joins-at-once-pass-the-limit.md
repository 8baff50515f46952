# W10. Joins that do not wait for each other pass the limit of 1,000 rooms

**How it showed.** A user in 999 rooms sent 100 joins at once, and was then in up to 1,099.

**Cause.** The limit was compared with the rooms that the replica showed, which lack the joins being written.

**Fix.** Joins that are under way, or acknowledged and not yet shown, count too (`Memberships.isFullWithout`).

**Test.** `MembershipRulesTest#joinsThatDoNotWaitForEachOtherStopAtTheLimitToo`.

**What failed on the way.** Nothing.

**Cost.** Not measured. A join that ended `unconfirmed` and takes effect later can still pass the limit, and so can an import.
