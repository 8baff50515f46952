# N410. The only host of a kind rests, and none of its entities starts

**Found by** a separate model review of resting, and then shown on three real nodes.

**How it showed.** One node alone declared a kind, and its syncs took 400 ms. Calls to new entities were answered for 6 s. Then it rested, and each timed out for as long as the disk stayed slow. Before nodes rested, such a machine was only slow.

**Cause.** A rest is a drain, and a draining node offers to host nothing. A drain expects the node to stop soon, but a rest has no end. Nobody asked whether another node could take the work.

**Fix.** A node rests only while each of its kinds is offered by another node in reach. It judges that only while it hears from a majority, so that a bad link which ends all of its streams does not end its rest.

**Cost.** A node with one kind of its own never rests, and keeps its other entities and its clients too. To offer itself only as a last resort would be better, but would put a second class of host into every choice of one.
If the other host dies while the rest is still moving entities, the rest ends only after that drain, which waits up to 30 s for it.

**Tests.** `HealthTest#theOnlyHostOfAKindGoesOnWorking`, `OnlyHostTest`.
