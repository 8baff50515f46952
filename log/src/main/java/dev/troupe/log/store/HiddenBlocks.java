package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.Hiding;
import java.util.List;

/**
 * Finds where a reader's {@link Hiding} ends among one log's filed blocks. It reads no payload.
 *
 * <p><b>Invariant:</b> what is hidden is a beginning of the log, wherever a read begins.
 */
record HiddenBlocks(Blocks blocks, LogSlot slot, Hiding hiding) {
  /** For a block that is not filed yet. */
  boolean includes(Block block) {
    return hiding.hidesAllThrough(block)
        || (hiding.hides(block)
            && (block.previous() == Block.NOBODY || end(block.after()) >= block.after()));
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
    for (Block young :
        blocks.consecutive(slot, low, through, Blocks.EFFORT_BYTES, Detail.OUTLINES)) {
      boolean followsAGap = young.after() > low && young.previous() != Block.NOBODY;
      if (followsAGap || !hiding.hides(young)) {
        break;
      }
      low = young.last();
    }
    return low;
  }
}
