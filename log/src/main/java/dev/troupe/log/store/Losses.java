package dev.troupe.log.store;

import java.nio.ByteBuffer;

/**
 * How far each of a stripe's logs has lost records, so that readers can tell that from expiry. A
 * gap above the floor is no proof: release 0.1.0 has left such gaps where records had expired.
 */
record Losses(Draft draft) {
  /** The end of the highest gap that was given up as lost, or 0. */
  long through(LogSlot slot) {
    return draft.get(LogLayout.lossKey(slot.shard, slot.name)) instanceof byte[] row
        ? ByteBuffer.wrap(row).getLong()
        : 0;
  }

  void add(LogSlot slot, long through) {
    if (through > slot.floor && through > through(slot)) {
      draft.put(LogLayout.lossKey(slot.shard, slot.name), LogLayout.rowOf(through));
    }
  }

  /** What lies above the offset is of another history. */
  void forgetAbove(LogSlot slot, long offset) {
    if (through(slot) > offset) {
      draft.delete(LogLayout.lossKey(slot.shard, slot.name));
    }
  }
}
