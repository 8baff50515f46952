package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/**
 * What a head says of its log's records. The newest block is part of the head, so whatever keeps
 * the head keeps that block. The older ones are acknowledged, and need only be copied.
 *
 * @param keySeed drawn at random once, for the hashes that are the records' keys
 * @param keptMillis a seat may delete a block that is older
 * @param keptBytes or one that is followed by so many bytes
 * @param bookmark an offset that the holder keeps for a reader
 */
public record Chain(
    Epoch epoch, long keySeed, long keptMillis, long keptBytes, long bookmark, Block newest) {
  public Chain with(Block next) {
    return with(bookmark, next);
  }

  public Chain with(long nextBookmark, Block next) {
    return new Chain(epoch, keySeed, keptMillis, keptBytes, nextBookmark, next);
  }

  /** What the next commit builds on, once this one is acknowledged. */
  public Chain acknowledged() {
    return with(newest.next(Block.NOBODY, 0, newest.timeMillis(), Bytes.EMPTY));
  }

  public boolean hasExpired(Block block, long nowMillis) {
    return hasExpired(block.timeMillis(), block.bytesThrough(), nowMillis);
  }

  /** The same, for a block of which only this is known. */
  public boolean hasExpired(long timeMillis, long bytesThrough, long nowMillis) {
    return timeMillis <= nowMillis - keptMillis || bytesThrough <= newest.bytesBefore() - keptBytes;
  }
}
