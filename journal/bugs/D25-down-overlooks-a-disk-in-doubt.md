# D25. `down` says that nothing is at stake, although the third copy of a write was on a damaged store

**Found by** an attempt to break the fix of [D19](D19-down-overlooks-writes-on-stand-ins.md), on real nodes.

**How it showed.** Three stand-ins acknowledged five adds, and were killed. One came back and set its store aside. `down` of the other two gave no warning, and the adds were gone.

**Cause.** It counted silent and listed nodes, but not those that cannot vouch for their disks.

**Fix.** Nodes report that doubt, and `down` warns if it brings the count to three.

**Test.** `RestartInDoubtTest` failed without the fix.

**What failed on the way.** Nothing.

**Cost.** A crash leaves the same doubt, so `down` also warns after a power cut from which one machine has not returned.
