# W462. On separate machines the audit counts a killed node's last moment twice

**Found by** the same run as [N460](N460-a-zone-dies-during-a-repair.md), as three clients that "got posts again".

**Cause.** A node entered a client's leave in its ledger 22 ms before it was killed. That did not reach the client's next node, which entered the same stretch of posts once more.

**Fix.** Where two nodes have entered one stretch, the audit keeps what the client took along. The client is then owed what only the killed node had recorded, which it was not before. A separate model review noted that a repeat within that last moment is no longer seen.

**Test.** `ReturningClientCheckTest`.
