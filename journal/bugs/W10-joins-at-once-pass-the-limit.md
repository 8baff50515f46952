# W10. Joins that do not wait for each other pass the limit of 1,000 rooms

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** A user in 999 rooms sent 100 joins at once, and was then in up to 1,099.

**Cause.** The limit was compared with the rooms that the replica showed, which lack the joins being written.

**Fix.** Joins that are under way, or acknowledged and not yet shown, count too (`Memberships.isFullWithout`). So do those that ended `unconfirmed`, until a later join or leave of that room is acknowledged (`UnconfirmedJoins`). Imports go through the user, and so respect the limit too.

**Test.** `MembershipRulesTest#joinsThatDoNotWaitForEachOtherStopAtTheLimitToo`. In `LateJoinTest` an unconfirmed join takes effect after the next, which failed before.

**What failed on the way.** The first fix did not count unconfirmed joins.

For later runs of the user, reservations were built: from 900 rooms on, a join first stored its room in a set, which a successor read and counted. That passed the story below.
But a tester of it showed on real nodes that one kill or pause left reservations behind for good, and a user in 940 to 971 rooms was then refused every join. That is worse than the bug, so it was undone.

A [second try](../../experiments/reserved-joins) was built and run on one node. A reservation ended with its join, and a later run cancelled those that no home showed. It passed the story below too.
From 900 rooms on, the bug stayed: a user in 899 rooms whose 101 joins were unconfirmed passed the limit after a restart. With every join reserved, that story passed as well, but each join takes two more writes and an agreed read: 20 ms in place of 3.4, on shared cores.
In both forms `LateJoinTest#leavingThatRoomFreesItsPlace` failed, since a leave did not end a reservation. That could be mended. It was not kept: it removes memberships on the strength of a read, and among six nodes or more it would still not be whole.

**Cost.** An unconfirmed join that never takes effect holds a place until the client leaves that room, or the user restarts. Speed was not measured.

**What is left.** A user that has been restarted or moved does not know of its predecessor's unconfirmed joins. `LateJoinTest#norDoesOneThatAnEarlierRunOfTheUserHasMade` shows that, and is expected to fail.
Among six nodes or more, even a reservation's three disks can all be beyond a cut. A successor then reads the same whether or not joins wait there, so it would have to refuse all joins while a home is away.
One cure is left untried: to put every reservation on two homes before its join, and to refuse all joins of a user that reaches fewer. It would slow every join to keep a user from a few rooms too many, which loses nothing.
