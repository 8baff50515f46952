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
 * @param datedMillis the latest time that a record was given, or 0 if none was given one
 */
public record Chain(
    Epoch epoch,
    long keySeed,
    long keptMillis,
    long keptBytes,
    long bookmark,
    Block newest,
    long datedMillis,
    Upkeep upkeep) {
  /** One that has no limits of its own and no amendments. */
  public Chain(
      Epoch epoch,
      long keySeed,
      long keptMillis,
      long keptBytes,
      long bookmark,
      Block newest,
      long datedMillis) {
    this(epoch, keySeed, keptMillis, keptBytes, bookmark, newest, datedMillis, Upkeep.NONE);
  }

  /** One whose records have no times of their own. */
  public Chain(
      Epoch epoch, long keySeed, long keptMillis, long keptBytes, long bookmark, Block newest) {
    this(epoch, keySeed, keptMillis, keptBytes, bookmark, newest, 0);
  }

  /** The time of its newest record, or 0. For one that was given none, that of the last commit. */
  public long latestMillis() {
    return datedMillis != 0 || newest.author() == Block.NOBODY ? datedMillis : newest.timeMillis();
  }

  public Chain dated(long millis) {
    return new Chain(epoch, keySeed, keptMillis, keptBytes, bookmark, newest, millis, upkeep);
  }

  public Chain with(Epoch other) {
    return new Chain(other, keySeed, keptMillis, keptBytes, bookmark, newest, datedMillis, upkeep);
  }

  public Chain with(Upkeep next) {
    return new Chain(epoch, keySeed, keptMillis, keptBytes, bookmark, newest, datedMillis, next);
  }

  public Chain with(Block next) {
    return with(bookmark, next);
  }

  public Chain with(long nextBookmark, Block next) {
    return with(nextBookmark, next, datedMillis);
  }

  public Chain with(long nextBookmark, Block next, long nextDatedMillis) {
    return new Chain(
        epoch, keySeed, keptMillis, keptBytes, nextBookmark, next, nextDatedMillis, upkeep);
  }

  public Chain withoutRecords() {
    return with(newest.withRecords(Bytes.EMPTY));
  }

  /** What the next commit builds on, once this one is acknowledged. */
  public Chain acknowledged() {
    Block next = newest.next(Block.NOBODY, 0, newest.timeMillis(), Bytes.EMPTY);
    return new Chain(
        epoch, keySeed, keptMillis, keptBytes, bookmark, next, datedMillis, upkeep.after(newest));
  }
}
