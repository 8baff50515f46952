package dev.troupe.log.wire;

import dev.troupe.process.Bytes;

/**
 * What a head says of its log's records. The newest block is part of the head, so whatever keeps
 * the head keeps that block. The older ones are acknowledged, and need only be copied.
 *
 * @param keySeed drawn at random once, for the hashes that are the records' keys
 * @param keptMillis the age that its last holder asked for. See {@link Cutoff.Rule}
 * @param keptBytes and the size
 * @param bookmark an offset that the holder keeps for a reader
 */
public record Chain(
    Epoch epoch, long keySeed, long keptMillis, long keptBytes, long bookmark, Block newest) {
  public Chain with(Epoch other) {
    return new Chain(other, keySeed, keptMillis, keptBytes, bookmark, newest);
  }

  public Chain with(Block next) {
    return with(bookmark, next);
  }

  public Chain with(long nextBookmark, Block next) {
    return new Chain(epoch, keySeed, keptMillis, keptBytes, nextBookmark, next);
  }

  public Chain withoutRecords() {
    return with(newest.withRecords(Bytes.EMPTY));
  }

  /** What the next commit builds on, once this one is acknowledged. */
  public Chain acknowledged() {
    return with(newest.next(Block.NOBODY, 0, newest.timeMillis(), Bytes.EMPTY));
  }
}
