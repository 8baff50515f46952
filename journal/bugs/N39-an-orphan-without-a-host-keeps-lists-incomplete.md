# N39. A kept process whose kind no node hosts keeps every list of subscribers incomplete

**Found by** a model review of the fixes of names, on real nodes.

**How it showed.** Only one node hosted a kind, and ran one process of it. That node was restarted without the kind. Lists of an unrelated topic said that they were not `complete` for as long as the review asked, 90 s.
They were complete within 8 s once the kind was hosted again. No list was wrong.

**Cause.** By reading: a list is not complete while any shard has an orphan (`Failover.stillOrphaned`), since that may be a subscriber on its way back. An orphan that no node can host stays one.

**Why the cluster cannot mend it alone.** Take two histories in which the only host of a kind is restarted. In the first, its new version has dropped the kind. In the second, it calls `keepAlive` after a warm-up of any length.
Until that call every node sees the same in both, since an application never says that it has declared all its kinds. A list that is called complete in the first is so in the second, where it lacks a subscriber on its way back:
that is [L8](L8-a-list-of-members-lacks-someone-during-a-long-recovery.md) again. A time limit only chooses which warm-ups get the wrong answer.

**Fix.** The application says so: `retireKind` stops every process of a kind that no member offers. It takes the names from the ledger, since just after a restart of all the replicas know none, and from every seat, since a name
that is held only for its topic has no start. A stop used to leave a topic's signature, and so an orphan, for the next holder; for a kind without a host it now leaves nothing.

**Test.** `ListingInARecoveryTest#butItIsOnceTheKindOfAnOrphanIsRetired` replaces the marked test, which asked for the impossible, and `RetiringAKindTest`.

**Cost.** One row for each stopped id, as after any stop.
