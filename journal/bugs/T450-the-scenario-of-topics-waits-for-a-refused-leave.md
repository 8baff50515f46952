# T450. The scenario of topics waits for a leave that was refused

**Found by** `SimulateTest`, in seed 112 of `topics` at `3c65ac10`: "n1 is still draining".

**Cause.** It was in the scenario. The drain had ended after 6.5 s. The scenario then let the node leave, because it counted four machines, but the fourth had started 50 ms before and was no member yet. Membership refused, as it must if fewer than three nodes would stay. The scenario passed over the refusal, and waited for the node to go.

**Fix.** It also counts the members in that node's view. With too few, the node restarts, as it already did with too few machines. Every check, limit and seed is as before, and a leave that is refused among four members still fails the run.

**Test.** That seed passes on the same commit with only this change.
