# W3062. The API of a node that is cut off lists members of any age

**Found by** the chat's checker, with the seeds 461202 and 618344.

**How it showed.** A list that was not `complete` had a user who had left 16 to 28 s before. The checker's rule was [first loosened](W2880-the-checker-overlooks-an-open-gap.md) for that.

**Cause.** Such a node interrupts its WebSockets, but its API went on reading its own copy.

**Fix.** It answers 503, and the rule `members` is as strict as it was.

**Test.** `CutOffNodeTest#aSlowNodesClientsCountAndACutOffOneListsNoMembers`.

**Cost.** A backend must ask another node.
