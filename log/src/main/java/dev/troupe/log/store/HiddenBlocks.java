package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.Hiding;
import java.util.List;

/**
 * Finds where a reader's {@link Hiding} ends among one log's filed blocks. It reads no payload.
 *
 * <p><b>Invariant:</b> what is hidden is a beginning of the log, wherever a read begins. A seat
 * takes the blocks that it lacks for hidden, since a reader believes any seat that shows one.
 */
record HiddenBlocks(Blocks blocks, LogSlot slot, Hiding hiding) {
  /** For a block that is not filed yet. */
  boolean includes(Block block) {
    if (hiding.hidesAllThrough(block)) {
      return true;
    }
    long below = block.after();
    return hiding.hides(block)
        && blocks.consecutive(slot, end(below), below, 1, Detail.OUTLINES).isEmpty();
  }

  /** The end of the hidden blocks that begin below an offset. */
  long end(long through) {
    // An hour of a busy log may be hidden, so it searches by halves.
    long low = slot.floor;
    for (long high = Math.min(through, slot.top), tried = low; low < high; ) {
      List<Block> next = blocks.consecutive(slot, tried, high, 1, Detail.OUTLINES);
      if (!next.isEmpty() && hiding.hidesAllThrough(next.getFirst())) {
        low = next.getFirst().last();
      } else {
        high = tried;
      }
      tried = low + (high - low) / 2;
    }
    return endOfYoung(low, through);
  }

  private long endOfYoung(long after, long through) {
    long end = after;
    for (int room = Blocks.EFFORT_BYTES; room > 0; ) {
      List<Block> next = blocks.consecutive(slot, end, through, room, Detail.OUTLINES);
      for (Block young : next) {
        if (!hiding.hides(young)) {
          return end;
        }
        end = young.last();
        room -= young.weight();
      }
      room = next.isEmpty() ? 0 : room;
    }
    return end;
  }
}
