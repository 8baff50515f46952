# D2607. A pod stays `Pending` while a zone is down

**Found by** a model's reading of the release against what it runs on.

**How it shows.** While one zone is down, a pod of a healthy zone that is made anew is not placed, although machines are free. It showed twice with the scheduler of Kubernetes 1.34.3.

**Cause.** A lost zone counts as having no pods, so the chart's `maxSkew: 1` allows one pod in each other zone.

**Fix.** The hard `maxSkew` is a zone's share of `replicas`, and a soft one of 1 keeps the spread even. With that scheduler the six pods were spread evenly, and the pod was placed again within 3 s. The old chart failed the same trial. It had no kubelet.

**Test.** `DeploymentsTest#theChartLetsAZoneHaveItsShareOfPodsWhileAnotherHasNone`, which only reads the chart.

**Cost.** Where machines are short, pods may spread less evenly, such as three, two and one. Scaling past a multiple of `zones` changes the pods' template, and so restarts them in turn. To leave tainted machines out and demand one zone fewer would have let the chart install on two zones.
