# D742. The chart's rolling update does not wait for `status`

**Found by** a model's review of the chart, at `3cbd999b`.

**How it showed.** Only by reading. A rolling restart must wait until `status` exits with 0, but the chart restarts the next pod once the last has been ready for 10 s.

**Cause.** A StatefulSet goes by the readiness probe, and that passes once a node has joined, though copies may still be missing.

**Options.** `status` as the readiness probe would take every pod out of service for one problem anywhere. A wait in `preStop` ends with the grace period, and delays the restart that would cure a problem. `OnDelete` leaves each restart to the operator, or to a Job that may delete pods.

**Fix.** The wait in `preStop`, for half an hour by default. The node keeps its data in service meanwhile. A failed probe has a short grace period of its own, and a deploy that is to cure a problem sets the wait to 0. After the wait the pod stops anyway. No pod has run on Kubernetes.

**Test.** `DeploymentsTest#theChartWaitsForStatusBetweenTwoRestarts`. It only reads the templates, and `#aPodWaitsForStatusUnlessItLeavesOrAllStop` runs the hook.
