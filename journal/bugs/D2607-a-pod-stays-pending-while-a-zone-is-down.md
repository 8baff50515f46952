# D2607. A pod stays `Pending` while a zone is down

**Found by** a model's reading of the release against what it runs on.

**How it shows.** While one zone is down, a pod of a healthy zone that is made anew is not placed, although machines are free. It showed twice with the scheduler of Kubernetes 1.34.3.

**Cause.** A lost zone counts as having no pods, so the chart's `maxSkew: 1` allows one pod in each other zone.

**Why it is open.** A hard `maxSkew` of 2 beside a soft one of 1 passed that trial, but is not in the chart yet. Nor has the chart run in a real cluster.

**Test.** None. It needs Kubernetes' scheduler.
