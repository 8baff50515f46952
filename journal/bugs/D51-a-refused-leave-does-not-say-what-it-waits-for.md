# D51. A leave is refused for "nodes that are away" while all nodes run, and does not say which

**Found by** a checker of the promises, on real nodes, in two runs of two.

**How it showed.** All seven nodes were killed, and one came back on an old disk. In one run all disks were then put back from snapshots as well. A later `leave()` was refused for as long as it was retried, which was over two minutes. It spoke of nodes that are away, although all seven ran.

**Cause.** The refusal is right, but its words misled. The start whose disk was lost is listed as not having handed over, and the nodes that crashed cannot vouch for their disks. That start and any two of those may have had a write alone, so no roll call is conclusive, and the doubts last until an operator gives the start up with `down`. The checker never did that.

**Fix.** The refusal names the members that are out of reach and the listed starts, in the form that `down` takes, and says that an id stands for an earlier start. The guide now says that drains wait for `down` too. When a node may leave or vouch has not changed.

**Test.** `RestartInDoubtTest#aRefusedLeaveNamesTheLostDiskAndSucceedsOnceThatIsGivenUp` failed without the fix, for want of the id. It also shows that agreed reads are `byAllHomes` again after `down`, and that the leave then succeeds.
On seven processes with the same seed, the refusal named one earlier start. That was given up, and the node left.

**What failed on the way.** Nothing. To let the doubts end by themselves was rejected, since an agreed read could then be `byAllHomes` without a write that is on the listed disk.

**Cost.** None. After a crash of all nodes and the loss of one disk, a drain still needs an operator's `down`.

**Review.** By reading, the leave is refused in exactly the same cases as before, and only the words differ. `RestartInDoubtTest` passed once more.
