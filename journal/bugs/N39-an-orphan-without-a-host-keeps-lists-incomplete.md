# N39. A kept process whose kind no node hosts keeps every list of subscribers incomplete

**Found by** a tester of the fixes of names, on real nodes.

**How it showed.** Only one node hosted a kind, and ran one process of it. That node was restarted without the kind. Lists of an unrelated topic said that they were not `complete` for as long as the tester asked, 90 s.
They were complete within 8 s once the kind was hosted again. No list was wrong.

**Cause.** By reading: a list is not complete while any shard has an orphan (`Warden.stillOrphaned`), since that may be a subscriber on its way back. An orphan that no node can host stays one.

**Fix.** None, and none was tried. Leaving such orphans out would call a list complete while the only host of their kind is still starting, which is [L8](L8-a-list-of-members-lacks-someone-during-a-long-recovery.md) again. So a cure must tell those two cases apart.
Stop a kind's processes before a deploy drops it, or host the kind again and stop them then.

**Test.** `ListingInARecoveryTest#butItIsOnceNoNodeHostsTheKindOfAnOrphan`, which is expected to fail, and its control.
