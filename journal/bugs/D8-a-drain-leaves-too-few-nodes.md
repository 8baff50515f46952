# D8. A drain that would leave fewer than three nodes is not refused

**Found by** the search for bugs at `fd9fed19`, in the node and its operation.

## How it showed
Of two nodes of four that left at once, or one while another was down, a node handed over its processes and then waited for ever, neither ready nor gone.

## Cause
The node judged by its own view, in which silent members counted and the other leaver was not yet marked. It then drained, which cannot be taken back, before the leader had agreed.

## Fix
A node first asks, in the new stage `PREPARING_TO_LEAVE`. The leader marks it as leaving only if three members that it hears would stay. The node calls the request off, and fails the future, as soon as fewer than three in its reach would.
It drains only once a view has the mark, and is removed only after it has reported that the drain is over. If it has called the request off, or its drain has failed, the leader takes the mark back.

## Test
`LeavingTooManyTest`, whose two tests now also check that a refused node has not drained; two stories of `MembershipStoriesTest` about preparing to leave.

## What failed on the way
Nothing.

## What is left
If a node that was to stay dies after the leader has agreed, the leaver has drained and waits until there are three again. A node that loses sight of the others just while the leader marks it is refused, but still sees the mark for a moment, and may hand over some of its kept processes. The random scenarios of the simulator leave without preparing.

## Cost
The protocol of membership has a new stage. Seats now move during the drain, and not after it. Without a leader, or with too many nodes out of reach, a leave does not drain.

**Review.** A node that goes deaf as it asks is refused, and sees the mark only afterwards. It then drained for good while it stayed a member, and hosted nothing until it restarted.
Now an `EntityHost` that drains only because of the mark hosts again once that is taken back. `CalledOffLeaveTest` shows it: two of its tests failed before, and the third is a control.
In a copy of the scenarios, nodes prepared, waited for up to 8 s among the faults, and sometimes called their leave off. That passed 360 fresh seeds of `membership` and 8 of `stack`. The copy was not kept.
