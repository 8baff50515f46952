# D1323. The chart can put all copies in one zone

**Found by** a model's review.

**Cause.** Before Kubernetes 1.35 a pod has no label for its zone, so all nodes took the zone `default`. The spread of the pods was also only a wish.

**Fix.** A first container fails without the label, and the spread is required over `zones`, which is 3. The node itself cannot refuse, since an empty variable is the documented way to take a setting back.

**Test.** `ChatCheck#aPodThatDoesNotKnowItsZoneDoesNotStart`. No scheduler has run the constraint.

**Cost.** A cluster with fewer zones must say so.
