# D2557. No alert fires for a dead node or a dead cluster

**Found by** a model's test with Prometheus beside real nodes, at `ae0fa7da`.

**Cause.** Every rule asked the nodes' own series. A dead node has none, and is removed before the two minutes of `TroupeNodeOutOfReach` have passed. A sum over no series is empty, and not 0.

**Fix.** Three rules look back at the series that there were. `TroupeNodeDown` takes a failing target that has been a node, so it needs no job's name. `TroupeMembersLost` covers a target that discovery drops with its node, and `TroupeClusterDown` a job with no node left. `TroupePostsStopped` takes an empty sum for 0.

**Test.** `AlertsTest` runs `promtool`, also on a short restart and on another program's death.

**Cost.** A drain warns for an hour, and a cluster that is taken away alerts for a day.
