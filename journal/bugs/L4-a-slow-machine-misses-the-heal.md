# L4. On a machine that is a third slower, replicas take 5 s to agree after a heal

**Found by** the search for bugs at `fd9fed19`, under the benchmark's load.

**How it showed.** In one of three runs of `partition.json`, subscribers lacked writes for up to 5 s after the heal, while the nodes were short of CPU and the chat was recovering.

**Cause.** Not traced. One part of it is that `State.isRepairing` ended after 3 s whether or not repair had, so the recovery stopped giving way just when repair was late.

**Fix.** `isRepairing` now lasts until the shards that were offered in those 3 s have been supplied in full, for at most 15 s. That can shorten a late heal, but not make it timely.

**Test.** `LateRepairTest#aNodeIsRepairingUntilItHasWhatItMissed`.

**Second fix.** A slow disk missed the 3 s because each 4,096 rows took a sync, and because the `Settler` put a sync of its own between any two steps of the repair. Now the pulls for shards in service fill a turn of 16,384 rows between them,
and nothing is settled while a node is repairing. With 500 ms a sync, 40,000 rows took 3.7 s after the first change and 1.8 s after both. `LateRepairTest#aSlowHomeHasWhatItMissedWithinThreeSeconds` passes unchanged.
The first test needs a repair that is late, so its disk now takes 2.5 s a sync; its assertions are the same. A machine that lacks the CPU still misses the 3 s, which is [O4](O4-deadlines-are-missed-on-saturated-cores.md).

**Cost.** A donor's turn may read 16,384 rows for one puller, as it already could for four.

**Review.** By reading. The test's wait grew from 14 to 15 s after it was written. No promise stands behind the 14 s, and it now also demands that repair ends by itself, so it is as strict.

**At full size.** In three runs of `partition` at `b6d330cc`, replicas agreed 2.2, 1.8 and 2.2 s after the heal, with 2.2 to 2.4 cores a node in use in calm. Repair was never late, so these runs do not show that the fix helps.
Rooms were live 9.8, 9.9 and 11.9 s after the heal; before, on another machine, it was 7.3, 8.2 and 12.9 s.
See [the runs](../past-benchmark-runs.md).

After the second fix, `partition` **still missed the 3 s** on full cores; see [the runs](../state-on-a-dense-node.md#the-heal). The README lists that under O4.
