# L4. On a machine that is a third slower, replicas take 5 s to agree after a heal (not shown to be fixed)

**Found by** the search for bugs at `fd9fed19`, under the benchmark's load.

**How it showed.** In one of three runs of `partition.json`, subscribers lacked writes for up to 5 s after the heal, while the nodes were short of CPU and the chat was recovering.

**Cause.** Not traced. One part of it is that `State.isRepairing` ended after 3 s whether or not repair had, so the recovery stopped giving way just when repair was late.

**Fix.** `isRepairing` now lasts until the shards that were offered in those 3 s have been supplied in full, for at most 15 s. That can shorten a late heal, but not make it timely.

**Test.** `LateRepairTest#aNodeIsRepairingUntilItHasWhatItMissed`.

**Still open.** A machine that is slow enough still misses the 3 s. `LateRepairTest#aSlowHomeHasWhatItMissedWithinThreeSeconds` shows that with a slow disk, and is expected to fail.

**Cost.** While repair is late, the searches for names that waited through the cut wait for up to 15 s, and not 3 s. Not measured.

**Review.** By reading. The test's wait grew from 14 to 15 s after it was written. No promise stands behind the 14 s, and it now also demands that repair ends by itself, so it is as strict.

**At full size.** In three runs of `partition` at `b6d330cc`, replicas agreed 2.2, 1.8 and 2.2 s after the heal, with 2.2 to 2.4 cores a node in use in calm. Repair was never late, so these runs do not show that the fix helps.
Rooms were live 9.8, 9.9 and 11.9 s after the heal; before, on another machine, it was 7.3, 8.2 and 12.9 s.
See [the runs](../../docs/performance.md).
