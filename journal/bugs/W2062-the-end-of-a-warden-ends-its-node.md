# W2062. An overflow of the leases' process ends its node

**Found by** a run on thirty machines; see [W1761](W1761-repeated-edits-end-a-node.md), which removed one way to get there.

**Cause.** The warden was never restarted, since only it knew which users its node held, and peers knew it by its pid.

**Fix.** The held users outlast it. A new warden first ends all leases, and then begins as after a restart of the node, so every copy is read again. A lessee whose grant has run out asks by the grantor's node, and not only by its pid.

**Test.** `LeasesTest#aNodeOutlivesItsWardenAndThenTrustsNoEarlierCopy`. Before, its JVM ended.

**Cost.** The node's sessions are held up until their records have been read again. 

**Later.** Five such ends within a minute still ended the node. The limit is now 40, and the backoff grows to a second, so only a warden that keeps dying within half a second of its start ends it. Nothing paces its peers yet. The test is `LeasesTest#andAlsoManyWardensInARow`, whose JVM ends with the limit of five.
