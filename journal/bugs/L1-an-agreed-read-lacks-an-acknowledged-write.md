# L1. Just after a heal, `readAgreed` lacks an acknowledged write, and a member is told `left`

**Found by** the search for bugs at `fd9fed19`, under the benchmark's load.

**How it showed.** A join was acknowledged on a side that had no home of its key. For up to a second after the heal all three homes agreed that it was not there.

**Cause.** An acknowledged write can be on no home, and the read asked only the homes.

**Fix.** `Holders` knows who may hold such a write. This also cures [S17](S17-a-remove-misses-an-add-on-stand-ins.md).
- A node is a *holder* of a shard once it has stored a write that may be acknowledged without a home, which the writer tells it. It is one too after its own start, and after a home of the shard has changed or restarted.
  It stops being one when it has handed all of the shard over. Ordinary hints, of writes that some home has, make no holder.
- An agreed read begins with a roll call of all members, which the reads of 20 ms share. Whoever has not answered after 100 ms counts as a holder.
- If there are holders, it asks them which rows they have of the value, and whether they have removed any that the homes show. The homes must then have seen all that.
  So it waits for repair only if this very value needs it, and for as long as that takes, up to its 4 s.
- A write is on three nodes, so two may stay silent, less one for each disk that is listed as missing. If three cannot be asked, `byAllHomes` is false, and just after a heal the read waits for them instead.

Each side of a cut with three nodes still takes writes.

**Test.** `AgreedReadAfterAHealTest`, which now also has a repair that does not come, a removal that only stand-ins know of, and the flag. `JoinInACutTest` on real nodes.
The new scenario `stand-ins` checks the flag under random faults, and catches the planted `agreed-without-stand-ins`. So does `BRIDGED_HOMES_CUT` on real nodes.

**What failed on the way.** Two designs were dropped before they were built. To ask every node that has any hint would cost a query to nearly every member for each sign-in after a heal.
To wait until a shard has no holder would hold up all its keys, and for good where one node keeps writing without reaching the homes.

**Cost.** Two new messages, and a flag in `Put`. An agreed read takes one more round trip, to all members, and three more where there are holders. While a member is dead and not yet noticed it takes 100 ms more, and up to 300.
It fails while a holder in reach has a row of the value that it cannot bring to any home. `byAllHomes` is false more often: during the loss of a zone, and until
its nodes have handed over or are given up. A post to a room that the user is not in is then refused as `unavailable`, and a client that signs in is not yet told of a room that was left meanwhile. Speed was not measured.

A plain `read` may be behind, as before.

**A folder that is rolled back in place.** If one of a write's three nodes was rolled back and the other two were away, the flag was true.
That start cannot be told from one after a crash, so now every start after a crash is *in doubt*, and counts as a missing disk. So does a node whose damaged store was set aside.
It vouches for a shard again once a conclusive roll call of its own has found no holder of that, which in a calm cluster takes a second. A new node, and one that stopped in order and [in no doubt](L10-a-restart-ends-the-doubt-about-a-disk.md), starts without any, so a rolling restart costs nothing.
`HiddenWritesTest` has a stand-in and a home that are rolled back, which both failed without this, and crashes that do not add up.
The cost: `byAllHomes` is false while two members are away and one is in doubt, or one is away and two are. If former members that count and members in doubt are three together, it stays false until the former ones return or are given up; see [S10](S10-a-disk-that-comes-back-undoes-a-remove.md).

**Review.** A separate model review broke it in two ways, and mended both. Each has tests that failed before.
- After three machines had died and been replaced, however far apart, `byAllHomes` stayed false until `down`, so the chat could never say `left` or `not_in_room`. After two lost disks, one absent member did the same.
  Now one or two former members are *excused* once two roll calls, 15 s apart and in one view, have found all members in reach and no holder of any shard. Members tell each other and newcomers whom they have excused.
  No member stands in for the homes of a listed node's write, so an excused node can never again have one alone (`FormerMembersTest`). That costs one more message, and such a write may end as unknown where it was acknowledged.
  The knowledge is in memory: after a restart of the whole cluster, three or more listed nodes count again until they are given up.
- A fence that only stand-ins had did not hide a late add that had reached the homes, and the flag was true. The read now asks the holders for the fences of each entity whose rows it shows, and the homes must have seen those (`HiddenWritesTest`).
  That is one more query to each holder for each entity. While there are holders, a value with rows of over 64 entities is not `byAllHomes`.

In a simulated cluster of 120 nodes, 5,900 reads within 100 ms took 15 ms at the median and 30 ms at most. With one member's packets delayed by up to 400 ms they took 228 ms, and with another just dead as well 237 ms, and 1 s at most. None failed.
So one slow member slows every agreed read, but stops none. The simulator charges nothing for a message. By arithmetic, 120 nodes that all read without pause each send about 12,000 a second for roll calls, which was not tried on real nodes.
