package dev.troupe.log.store;

import dev.troupe.log.wire.Amendment;
import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.Upkeep;
import dev.troupe.process.Bytes;
import java.util.List;
import java.util.NavigableSet;

/**
 * Applies the {@link Amendment}s of one stripe's logs to their blocks. It runs when a log is read,
 * and otherwise with expiry, once the head that tells of one is sealed.
 *
 * <p><b>Invariant:</b> a slot's blocks show every amendment up to {@link LogSlot#amended}. So it
 * applies them in order and only while no block is missing below them, and begins again below each
 * block that comes from another seat, which may have been behind.
 */
public final class Amender {
  /** Replacements that lie so close together mostly share a run. */
  private static final int NEARBY = 128;

  /** A log whose amendments have all been applied. */
  public record Amended(int shard, Bytes name) {}

  private final Entries entries;
  private final Blocks blocks;
  private final UntoldLogs untold;
  private final CarriedRecords carried;

  Amender(Entries entries, Blocks blocks, UntoldLogs untold, CarriedRecords carried) {
    this.carried = carried;
    this.untold = untold;
    this.entries = entries;
    this.blocks = blocks;
  }

  /** Whether there is something that it can do now. */
  static boolean hasWork(LogSlot slot, Upkeep upkeep) {
    return slot.cleared < upkeep.cut() || mayApply(slot, upkeep);
  }

  private static boolean mayApply(LogSlot slot, Upkeep upkeep) {
    return slot.amended < upkeep.amended() && slot.whole >= upkeep.amended();
  }

  /** The blocks above this offset may no longer be those that it has worked on. */
  static void doubtAbove(LogSlot slot, long offset) {
    slot.amended = Math.min(slot.amended, offset);
    slot.cleared = Math.min(slot.cleared, offset);
  }

  public UntoldLogs untold() {
    return untold;
  }

  /** Does a bounded part of the work. Returns whether none is left that it can do. */
  boolean catchUp(LogSlot slot, Upkeep upkeep) {
    if (!hasWork(slot, upkeep)) {
      return true;
    }
    long enough = entries.bytesTouched() + Blocks.EFFORT_BYTES;
    while (hasWork(slot, upkeep) && entries.bytesTouched() < enough) {
      if (mayApply(slot, upkeep)) {
        applySome(slot, upkeep); // Readers wait for that, and for no cut.
      } else {
        clearSome(slot, upkeep.cut());
      }
    }
    if (slot.amended >= upkeep.amended() && slot.cleared >= upkeep.cut()) {
      blocks.deleteNeedlessStrays(slot);
      untold.add(new Amended(slot.shard, slot.name));
    }
    if (carried.hasAnyThrough(slot, Math.max(slot.floor, upkeep.cut()))) {
      slot.makeDue();
    }
    entries.write(slot);
    return !hasWork(slot, upkeep);
  }

  /** The keys stay for as long as retries may come, and then expire. */
  private void clearSome(LogSlot slot, long cut) {
    List<Block> next =
        blocks.consecutive(slot, slot.cleared, cut, Blocks.EFFORT_BYTES / 4, Detail.OUTLINES);
    long through = next.isEmpty() ? cut : Math.min(cut, next.getLast().last());
    blocks.rewrite(
        slot,
        slot.cleared,
        through,
        block -> block.withPayloads((offset, old) -> offset <= cut ? Bytes.EMPTY : old));
    slot.cleared = through;
  }

  /** It applies one at most, since that may change the blocks that it has read. */
  private void applySome(LogSlot slot, Upkeep upkeep) {
    long after = Math.max(slot.amended, Math.max(slot.floor, upkeep.cut()));
    if (after >= upkeep.quietAfter()) {
      after = Math.max(after, upkeep.quietThrough());
    }
    List<Block> next =
        blocks.consecutive(slot, after, upkeep.amended(), Blocks.RUN_BYTES, Detail.WHOLE);
    if (!mayApply(slot, upkeep)) {
      return; // That read has found damage.
    }
    for (Block block : next) {
      var found = Amendment.allIn(block).higherEntry(after);
      if (found != null && found.getKey() <= upkeep.amended()) {
        apply(slot, found.getValue(), upkeep.cut());
        carried.add(slot, found.getKey(), found.getValue());
        slot.amended = found.getKey();
        return;
      }
    }
    slot.amended =
        Math.min(upkeep.amended(), next.isEmpty() ? Long.MAX_VALUE : next.getLast().last());
  }

  private void apply(LogSlot slot, Amendment amendment, long cut) {
    NavigableSet<Long> rest = amendment.replacements().navigableKeySet().tailSet(cut, false);
    while (!rest.isEmpty()) {
      long last = rest.headSet(rest.first() + NEARBY, true).last();
      blocks.rewrite(slot, rest.first() - 1, last, amendment::applyTo);
      rest = rest.tailSet(last, false);
    }
  }
}
