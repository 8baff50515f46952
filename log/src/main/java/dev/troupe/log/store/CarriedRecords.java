package dev.troupe.log.store;

import dev.troupe.log.wire.Amendment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The records of a stripe's logs of which an amendment {@linkplain Amendment#carried carries} a
 * copy, so that the copy can go when its record has.
 *
 * <p><b>Invariant:</b> a seat that gets an amendment without its copy cannot apply that any more.
 * So it takes over the floor of the seat that it comes from, and never has the earlier form.
 */
record CarriedRecords(Blocks blocks, Draft draft) {
  private static final int AT_ONCE = 16;

  private record Copy(long record, long carrier) {}

  void add(LogSlot slot, long offset, Amendment amendment) {
    if (amendment.hasFormWithoutCopy()) {
      draft.put(
          LogLayout.carriedKey(slot.shard, slot.name, amendment.carried(), offset), new byte[0]);
    }
  }

  boolean hasAnyThrough(LogSlot slot, long gone) {
    return !firstThrough(slot, gone).isEmpty();
  }

  /**
   * Takes some copies of the records up to an offset out of their carriers, but only out of those
   * up to another. Returns whether it has. The slot must be written then.
   */
  boolean dropSome(LogSlot slot, long gone, long carriersThrough) {
    List<Copy> due = firstThrough(slot, gone, carriersThrough);
    for (Copy copy : due) {
      if (copy.carrier > slot.floor) {
        blocks.rewrite(
            slot, copy.carrier - 1, copy.carrier, it -> Amendment.withoutCopyOf(copy.record, it));
      }
      delete(slot, copy);
    }
    return !due.isEmpty();
  }

  /** The log is gone from this disk. */
  void forget(LogSlot slot) {
    for (List<Copy> some; !(some = firstThrough(slot, Long.MAX_VALUE - 1)).isEmpty(); ) {
      some.forEach(copy -> delete(slot, copy));
    }
  }

  private void delete(LogSlot slot, Copy copy) {
    draft.delete(LogLayout.carriedKey(slot.shard, slot.name, copy.record, copy.carrier));
  }

  private List<Copy> firstThrough(LogSlot slot, long gone) {
    return firstThrough(slot, gone, Long.MAX_VALUE);
  }

  private List<Copy> firstThrough(LogSlot slot, long gone, long carriersThrough) {
    List<Copy> found = new ArrayList<>();
    draft.scan(
        LogLayout.carriedKey(slot.shard, slot.name, 0, 0),
        LogLayout.carriedKey(slot.shard, slot.name, gone + 1, 0),
        (key, _) -> {
          ByteBuffer in = ByteBuffer.wrap(key).position(key.length - 2 * Long.BYTES);
          var copy = new Copy(in.getLong(), in.getLong());
          if (copy.carrier <= carriersThrough) {
            found.add(copy);
          }
          return found.size() < AT_ONCE;
        });
    return found;
  }
}
