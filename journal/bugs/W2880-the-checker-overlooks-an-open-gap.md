# W2880. The chat's checker overlooks a gap that moves nothing

**Found by** the chat's checker, whose rule `rejoined` failed once in most runs.

**How it showed.** A returning client got a lost `gap` at its own position, and then a `left` with `rejoined`. The rule said that posts of a member had been skipped.

**Cause.** The rule was wrong. The room was out of reach at that leave, so the record does not know where the stay ended, and the gap has no later position to name. The protocol promises a lost gap before the hole, and the client got one. The rule counted the hole from the gap's position all the same.

**Fix.** A lost gap at the client's own position, as the last word on its room before a `rejoined` on the same connection, stands for the posts up to the next confirmed leave. Those of later stays are still owed, and the rules `durable` and `lost` still demand a cause for the gap.

**The option that lost.** The gap could name the next stay's start. A client with that position is told no `left`, so it would no longer learn that it had been out. And without a next stay the gap must stand still anyway.

**Test.** `falsify.py` has two more lies: such a gap is left out, and it has to stand for two stays.

**Two more rules were too narrow**, as fresh seeds then showed.

- `members` (seed 461202): the API of a node that had been cut off for 28 s gave a list that was not `complete`, with a user who had left meanwhile. The protocol allows that. The rule's 15 s are those after which a cut-off node interrupts its WebSockets. An incomplete list from such a node's API may now date from the cut.
- `durable` (seed 883155): a user left, a post of that stay was edited, and the user was then removed with the tag `"0"`. Its client got the gap of [W2499](W2499-a-right-outlasts-its-end.md). The rule took a removal with an old tag for one without effect. One that got 204 now counts.
