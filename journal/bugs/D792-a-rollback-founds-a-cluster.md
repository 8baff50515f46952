# D792. A rollback to the first revision runs `troupe found` again

**Found by** a model's review of the chart, at `3cbd999b`.

**How it showed.** By reading: the Job is in that revision's manifest. After a loss of volumes it would found a second cluster.

**Cause.** Helm does not render a chart again for a rollback, so `.Release.IsInstall` does not guard it.

**Fix.** Two hooks write a ConfigMap that says whether this is an install or a rollback. The Job founds only for an install.

**Test.** `Installation.install`, in `bin/verify release`. No real Kubernetes ran it.

**Cost, and options that lost.** The ConfigMap outlives an uninstall. A first revision that an older chart installed keeps its old Job. Making the Job a hook lost, since `--wait` would wait for the nodes first.
