# W3061. The connections of a slow node are not counted

**Found by** the chat's checker, with the seed 730519.

**How it showed.** With no fault, on cold nodes and full cores, the server API told two connections of a user who had three. The answer took 1.5 s.

**Cause.** A node that did not vouch for its sessions within a second counted as gone. That suits a push, which is then needless at worst, but a count was wrong.

**Fix.** A count waits 5 s, by when a node that is not merely slow is out of reach.

**Test.** `CutOffNodeTest#aSlowNodesClientsCountAndACutOffOneListsNoMembers`.

**Cost.** Beside a node that has just fallen silent, a count takes 3 s, where it took one.
