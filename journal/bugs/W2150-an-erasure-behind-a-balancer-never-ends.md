# W2150. An erasure behind a balancer never ends

**Found by** reading. It was never released.

**Cause.** A job was known only to its node. Each repeat that reached another node began anew with a new job, so an erasure of over 10 seconds never got its 204 from nodes that took turns.

**Fix.** Every node asks the one entity of [W1854](W1854-a-held-erasure-takes-later-posts.md).

**Test.** `LateErasureTest#anyNodeAnswersForAnErasureThatAnotherHasBegun`, and on real nodes the case `erasing`, whose repeats go round the nodes.
