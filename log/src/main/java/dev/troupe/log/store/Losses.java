package dev.troupe.log.store;

import dev.troupe.log.wire.Hiding;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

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

  /** The same, but 0 for a reader to whom it would have expired by now. */
  long shownThrough(LogSlot slot, @Nullable Hiding hiding) {
    if (!(draft.get(LogLayout.lossKey(slot.shard, slot.name)) instanceof byte[] row)) {
      return 0;
    }
    var in = ByteBuffer.wrap(row);
    long through = in.getLong();
    return hiding != null && in.hasRemaining() && hiding.isTooOld(through, in.getLong())
        ? 0
        : through;
  }

  /** The lost records were written by that time. */
  void add(LogSlot slot, long through, long millis) {
    if (through > slot.floor && through > through(slot)) {
      draft.put(
          LogLayout.lossKey(slot.shard, slot.name),
          ByteBuffer.allocate(2 * Long.BYTES).putLong(through).putLong(millis).array());
    }
  }

  /** What lies above the offset is of another history. */
  void forgetAbove(LogSlot slot, long offset) {
    if (through(slot) > offset) {
      draft.delete(LogLayout.lossKey(slot.shard, slot.name));
    }
  }
}
