# T681. After a restart, old keys leave no room for new ones

**Found by** a model's test of T210's fix, on real nodes.

**How it showed.** An idle node refused keyed posts for 65 s after a restart, also to topics that never had one.

**Cause.** A new owner reads back the keys of each topic's last busy 99 s, however long ago that was. They counted in `KeyBudget`.

**Fix.** Keys that were read back do not count. Dropping them by their stamps lost: to a node that has just started, a step of the clocks looks like a silence, and a retry would be stored twice.

**Test.** `TopicLogTest#keysThatWereReadBackTakeNoRoomFromNewOnes`.

**Cost.** For 75 s they take heap beside the budget. See [T683](T683-expired-keys-are-read-back.md), and [T1021](T1021-keys-that-are-read-back-have-no-bound.md) for their bound.
