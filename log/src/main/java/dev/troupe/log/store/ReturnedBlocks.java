package dev.troupe.log.store;

import dev.troupe.log.wire.Block;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Detail;
import dev.troupe.log.wire.SeatEntry;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks that a former seat returns after a loss, on its own disk and on a home's. A home takes
 * them also where it has given a gap up.
 */
public final class ReturnedBlocks {
  private static final int BYTES_AT_ONCE = 128 << 10;

  private final Entries entries;
  private final Blocks blocks;
  private final Losses losses;

  ReturnedBlocks(Entries entries, Blocks blocks, Losses losses) {
    this.entries = entries;
    this.blocks = blocks;
    this.losses = losses;
  }

  /** The next that this disk has of a log. */
  public List<Block> filedAbove(int shard, Bytes name, long after) {
    LogSlot slot = entries.slot(shard, name);
    return blocks.consecutive(
        slot, Math.max(after, slot.floor), Long.MAX_VALUE, BYTES_AT_ONCE, Detail.WHOLE);
  }

  /**
   * Files those of another disk's blocks that this one lacks, once it has merged that entry.
   *
   * @return the offset above which it may lack more, or the largest if it does not
   */
  public long take(int shard, SeatEntry theirs, List<Block> filed) {
    LogSlot slot = entries.slot(shard, theirs.name());
    if (!(theirs.head().chain() instanceof Chain other)
        || !(slot.entry.head().chain() instanceof Chain own)) {
      return Long.MAX_VALUE;
    }
    List<Block> all = new ArrayList<>(filed);
    Block next = firstAbove(slot, other.newest().last(), own.newest());
    if (other.newest().hasRecords() && next.start().vouchesFor(other.newest())) {
      all.add(other.newest());
    }
    long shared = Math.min(own.epoch().sharedThrough(other.epoch()), own.newest().after());
    all.removeIf(it -> it.last() <= slot.floor || it.last() > shared || has(slot, it));
    if (!all.isEmpty()) {
      blocks.fileAll(slot, all.getFirst().after(), all);
    }
    return losses.through(slot) > slot.floor
        ? slot.floor
        : Blocks.follows(slot, own.newest()) ? Long.MAX_VALUE : slot.whole;
  }

  private Block firstAbove(LogSlot slot, long offset, Block otherwise) {
    List<Block> found = blocks.consecutive(slot, offset, Long.MAX_VALUE, 1, Detail.OUTLINES);
    return found.isEmpty() ? otherwise : found.getFirst();
  }

  private boolean has(LogSlot slot, Block block) {
    return !blocks.consecutive(slot, block.after(), block.last(), 1, Detail.OUTLINES).isEmpty();
  }
}
