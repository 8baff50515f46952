# W2880. The chat's checker overlooks a gap that moves nothing

**Found by** the chat's checker, whose rule `rejoined` failed once in most runs.

**How it showed.** A returning client got a lost `gap` at its own position, and then a `left` with `rejoined`. The rule said that posts of a member had been skipped.

**Cause.** The rule was wrong. The room was out of reach at that leave, so the record does not know where the stay ended, and the gap has no later position to name. The protocol promises a lost gap before the hole, and the client got one. The rule counted the hole from the gap's position all the same.

**First fix.** The rule took a lost gap at the client's own position for the posts up to the next confirmed leave. It still failed a client that had no position there (seed 618344), and excused too much where no leave was confirmed.

**Second fix.** The gap now names the next stay's start, which is surely beyond the hole, and the rule is as it was. A client with that position is told no `left`, as after any removal that no post has followed.

**Test.** `MissedStaysTest#itsGapReachesToTheNextStay`.

**Cost.** That client does not learn that its user was out of the room in between.

**Two more rules were too narrow**, as fresh seeds then showed.

- `members` (seed 461202): the API of a node that had been cut off for 28 s gave a list that was not `complete`, with a user who had left meanwhile. The protocol allows that. The rule's 15 s are those after which a cut-off node interrupts its WebSockets. The rule was loosened for that, until the node [gave no such list](W3062-a-cut-off-node-lists-old-members.md).
- `durable` (seed 883155): a user left, a post of that stay was edited, and the user was then removed with the tag `"0"`. Its client got the gap of [W2499](W2499-a-right-outlasts-its-end.md). The rule took a removal with an old tag for one without effect. One that got 204 now counts, but only for a gap over a post that was edited.
