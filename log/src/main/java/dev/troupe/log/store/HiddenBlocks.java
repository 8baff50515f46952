package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.Hiding;
import java.util.List;

/** Finds where a reader's {@link Hiding} ends among one log's filed blocks. It reads no payload. */
record HiddenBlocks(Blocks blocks, LogSlot slot, Hiding hiding) {
  /** The end of the hidden blocks that lie above an offset and begin below another. */
  long endAbove(long after, long through) {
    // An hour of a busy log may be hidden, so it searches by halves.
    long low = after;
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
