# W351. A crowd of joins is slow, since each starts its user

**Found by** a hot room on the new forwarders. It was in no release.

**How it showed.** 6,000 users joined one room on three cold nodes of one core. That had taken 2.9 s. Now one run took 19.5 s and another got under 800 in, and 1,100 posts failed in each.

**Cause.** A join now starts its user and writes the room's list too. All began at once, missed their 3 s together, and were tried again. Their notes stood for over half a second, so each was also announced, by a blocking call to each node.

**Fix**, of the collapse. A node has at most 128 changes for each core with their users, and refuses one as `overloaded` that has waited 1.5 s for its turn. Announcements share four messages a second.
Then no post failed, and the bystanders' worst second fell from 10.5 to 1.3 s (2.0 before forwarders). **But the joins still took 20.6 s.** With 256 a core, 65 posts failed and a third of the joins did not get in.

**Fix,** of the rest. Users [stayed out of the ledger](../cheaper-joins-and-sign-ins.md), which gained little. Now they have no entity: [64 clerks write their records](../one-record-for-each-user.md) in batches. 60,000 joins on three nodes of two cores take 5.4 s instead of 21.0, in one run each.

**Test.** `MemberListsTest#aCrowdJoinsWithoutAStartForEachUser`, `ClerkTest` and `ChangeQueueTest`.
