package dev.troupe.log.store;

import dev.troupe.process.Bytes;

/**
 * A {@link LogSlot} as it stays in memory. It is one array that is written over, since each young
 * collection would otherwise copy a dozen objects for each busy name.
 */
final class CachedSlot {
  /** About what it takes on the heap beside its array. */
  private static final int OVERHEAD_BYTES = 192;

  private static final int CACHE_LINE_BYTES = 64;

  static final byte[] NOTHING = {};

  final int shard;
  final Bytes name;

  /** The slot's run, and then its row. */
  byte[] bytes = NOTHING;

  int runBytes;

  /** See {@link LogSlot#counted}. */
  int counted;

  /** By how many bytes its blocks are ahead of what its rows count, now and as last added up. */
  int unwritten;

  int unwrittenAsWeighed;

  /** Whether it is ahead of its rows. If so, only by changes from {@link #since} on. */
  boolean isAhead;

  long since;

  /** Whether it is in the cache's line of changed slots, and in that of idle ones. */
  boolean isRecent;

  boolean isListedAsIdle;

  /** Its weight, as it was last counted. */
  int weighed;

  CachedSlot(int shard, Bytes name) {
    this.shard = shard;
    this.name = name;
  }

  /** Reads the cache lines that a usual commit needs. */
  int touch() {
    int sum = 0;
    int end = Math.min(bytes.length, runBytes + 10 * CACHE_LINE_BYTES);
    for (int at = runBytes; at < end; at += CACHE_LINE_BYTES) {
      sum += bytes[at];
    }
    return sum;
  }

  int weight() {
    return OVERHEAD_BYTES + bytes.length;
  }
}
