# W1761. Repeated edits of the leases end a node

**Found by** a run on thirty machines, of which eight were starved of their cores.

**How it showed.** After the loss of a zone, a starved node failed: its warden had overflowed with 807 messages of 134 MB, and that process is never restarted.

**Cause.** A renewal carried all edits that its grantor had not answered, up to 16,384. A lessee whose grant has run out renews ten times a second. So once a grantor fell behind during a crowd of sign-ins, every peer sent it the same edits again and again, which kept it behind. The size of the messages shows that; their contents were not seen.

**Fix.** Each edit is sent once, and 16,384 are on their way to a grantor at most. They are sent again only when the answer to a later request shows that they were lost. A grantor that lacks edits passes on all revisions meanwhile, as before. So 29 peers can put about 12 MB of edits into a warden's mailbox.

**What was left.** An overflow still ended the node, until [W2062](W2062-the-end-of-a-warden-ends-its-node.md).

**Test.** `InterestTest`. It was written with the fix, and the overflow itself was not brought about again.
