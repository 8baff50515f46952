# D1161. With a durable kind, `status` and `down` overlook disks in doubt

**Found by** a model's test of the operator's commands on real nodes. The fix of S830 caused it.

**How it showed.** `down` left out a warning that writes may be lost. After a crash of all with one empty disk, `status` exited with 0 although no agreed read was sure. No write was lost.

**Cause.** So that `down` takes a node of which only its retention is left, every name with a retention counted as removed. That is each member that declares a durable kind, and removed nodes are not counted as in doubt.

**Fix.** Only the check of `down`'s names looks at the retentions.

**Test.** `RestartInDoubtTest#statusNamesTheLostDiskAlsoIfADurableKindIsDeclared` failed without the fix. On real nodes, `down-hides-doubt` and `status-hides-doubt` in `verify/cases/quorums`.

**Cost.** None.
