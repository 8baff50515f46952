# Deploying

**Problem.** Tried as a new user would, Troupe had no artifact, starter or command that ran without a checkout. A plain `Node` bean closed in the middle of its drain, a clustered node could not start under Boot 3.5, and the manifests for Kubernetes took 138 lines.

## Spring Boot

| Question | Chosen | Against |
| --- | --- | --- |
| How is an entity declared? | A `@Bean` method that calls the node. Its return type registers the messages | `@TroupeEntity` on the class. An annotation cannot hold an initial state, a placement or a backoff, so it would have been a second, poorer API. Not built |
| When does the node drain? | At `ContextClosedEvent`, while the web server still serves, so that a drain's tasks can send clients elsewhere | In the node's own shutdown hook, which runs beside Spring's in no order |
| When does it close? | As the last `Lifecycle` | As a bean is destroyed. Nothing orders that against the pool of connections that a stop hook uses |
| When is the application ready? | A runner waits for the node | Waiting in the bean, which keeps the web server and so the liveness probe from starting |

We expected Netty to be Boot 3.5's only trouble. The fat jar started and served, but `troupe status` failed: Boot holds Jackson's annotations at 2.21, and Jackson 3.3 needs later ones. The starter now asks for 3.1.

## Scaling down

A node that has left must not be started again, or it joins again.

| Option | |
| --- | --- |
| A Helm hook drains the last pods before the upgrade | Kubernetes restarts them before `replicas` has changed, and `kubectl scale` runs no hook |
| The stop hook reads `replicas` from a mounted ConfigMap | The file changes some time after the pod is told to stop |
| Every stop leaves | Each deploy would move all data twice |
| **The stop hook asks Kubernetes for the scale** | A pod that is terminating is not restarted. It costs `curl` and a Role with one verb. With no answer the node only stops, which is safe |

Only the last was built. The Job that founds the cluster is no Helm hook, since `--wait` would run that only after the nodes are ready.

## Runs

`bin/verify release SpringBootCheck` ran as a user without root, with an empty local Maven repository. Its five nodes and 40 clients shared two cores, so nodes stalled while another JVM started. Clients sent to all pods, ready or not, and repeated until they were answered.

| Boot | Deposits, each taken and cleared once | Slowest at the kill | Slowest in the rolling upgrade |
| --- | --- | --- | --- |
| 4.2.0 | 25,136 | 3.6 s | 12.1 s |
| 3.5.16 | 24,220 | 4.0 s | 1.8 s |
| 4.2.0 again, at `e46bc8f2` | 21,663 | 4.3 s | 1.7 s |

In the first, four wallets were started again because their seats had not answered in time. One node set its own store aside as stale, which was not traced.

`ChatCheck` ran on 8 cores. `troupe status` said that all is well 18 s after the start of the check, 8 s after a volume was replaced, 17 s after a scale from 6 to 4, 8 s after one to 5, and 13 s after one to zero and back. That cluster held next to no data.
It passed again without root on two cores, by then also with each step's post in the history.
`bin/release` takes 2 minutes on two cores with all downloads. The archive has 116 MiB.
All 23 trials of ordinary deployments, which all failed at `54a85b3e`, pass. That of stale DNS does so only because the manual names the setting.

The stand-in for Kubernetes could have shared our own mistakes. So the chart was also [installed](../experiments/chart-control-plane/run) into a real API server of 1.34.3 with its controllers, but no kubelet.
All seven pods were admitted as `restricted`, the Secret outlived an upgrade, and the stop hook decided rightly for three pods at each of 5, 4 and 0 replicas.
Prometheus 2.34 evaluated all 14 alert rules against a running node, and each of the dashboard's 12 queries gave a series. No alert was made to fire.

## Review

A separate model review used the release from its manual alone: a Boot 4.2 project with seven odd types of beans, the archive without root, and 18 Kotlin values. It tried neither Boot 3.5 nor Helm, and only skimmed the changed tests.
It found [C276](bugs/C276-equal-protobuf-messages-are-different-elements.md), that the chart lacked the chat's server API, and that the archive's manual links to files outside it. The first two are mended.
