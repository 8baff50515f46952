# W10. Joins that do not wait for each other pass the limit of 1,000 rooms

**Mended** by [notes](../notes-of-the-chats-users.md): every run of the user counts all noted joins, and writes them again. `LateJoinTest#norDoesOneThatItHasMadeWhileItHadFewRooms` has lost its mark. Writers that bypass the user are not limited, as two sides of a cut can each add the thousandth room. The rest of this page tells of the code that was deleted.

**Found by** the search for bugs at `fd9fed19`, in the chat.

**How it showed.** A user in 999 rooms sent 100 joins at once, and was then in up to 1,099.

**Cause.** The limit was compared with the rooms that the replica showed, which lack the joins being written.

**Fix.** Joins that are under way, or acknowledged and not yet shown, count too (`Memberships.isFullWithout`). So do those that ended `unconfirmed`, until a later join or leave of that room is acknowledged (`UnconfirmedJoins`). Imports go through the user, and so respect the limit too.

From 500 rooms on, a join first stores its room under `joining/USER`, where a later run of the user reads it (`Reservations`). A join that only an earlier run's reservations keep out is `unavailable`.
They count until all nodes are in reach and the homes agree, for 5 s at least and five minutes at most. No membership is ever removed for this.

**Test.** `MembershipRulesTest#joinsThatDoNotWaitForEachOtherStopAtTheLimitToo`. In `LateJoinTest` an unconfirmed join takes effect after the next, which failed before, and so do one and 101 of an earlier run.
Among five nodes in one JVM, the node of a user in 970 rooms was cut off during 30 joins, and its successor was asked for 30 more. Without reservations one of four tries ended in 1,027 rooms. With them all four ended in 1,000, and no place stayed blocked.

**What failed on the way.** The first fix did not count unconfirmed joins.

For later runs of the user, reservations were built: from 900 rooms on, a join first stored its room in a set, which a successor read and counted. That passed the story below.
But a model review of it showed on real nodes that one kill or pause left reservations behind for good, and a user in 940 to 971 rooms was then refused every join. That is worse than the bug, so it was undone.

A [second try](../../experiments/reserved-joins) was built and run on one node. A reservation ended with its join, and a later run cancelled those that no home showed. It passed the story below too.
From 900 rooms on, the bug stayed: a user in 899 rooms whose 101 joins were unconfirmed passed the limit after a restart. With every join reserved, that story passed as well, but each join takes two more writes and an agreed read: 20 ms in place of 3.4, on shared cores.
In both forms `LateJoinTest#leavingThatRoomFreesItsPlace` failed, since a leave did not end a reservation. That could be mended. It was not kept: it removes memberships on the strength of a read, and among six nodes or more it would still not be whole.

**Cost.** An unconfirmed join that never takes effect holds a place until the client leaves that room, or the user restarts. From 500 rooms on a join takes two more writes, and waits for one. Each run's first also waits for an agreed read.
While a node is away, a user may be refused as many places as its earlier run had joins open or just made, for up to five minutes. Speed was not measured.

**What is left.** A later run still misses a join in three cases.
- It was made below 500 rooms, and takes effect only once the user has filled all other places. `LateJoinTest#norDoesOneThatItHasMadeWhileItHadFewRooms` shows that, and is expected to fail.
  With `Reservations.FROM` at 0 it passes. But then every user's join takes three writes, and a run's first needs a home in reach, while the other two cases stay.
- It comes from a node that has been removed meanwhile, or was away for over five minutes. Only a removal of the membership could stop that, or a refusal without end.
- All three disks of its reservation are out of reach. A successor reads the same whether or not joins wait there, so it would have to refuse all joins during such a cut. To put each reservation on two homes comes to the same, and was not built.

The last two are known by reasoning only. The user is then in a few rooms too many, and loses nothing.

**Review.** On five real nodes a user's node was paused, or killed for good, during 30 or 40 joins near the limit. Both users ended in exactly 1,000 rooms, and every `done` stood. With two nodes dead, 16 users in 505 rooms got all their 96 joins.
The cost showed. After one or two lasting deaths, users in 969 and 990 rooms were refused every join until 72 and 75 s after the kill, and then got all their places. Rooms that they had joined and left just before counted too. The end after five minutes was never reached, and is untested.
The three stories of earlier runs in `LateJoinTest` fail without reservations.
