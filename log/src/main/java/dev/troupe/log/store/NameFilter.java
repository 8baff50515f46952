package dev.troupe.log.store;

import dev.troupe.process.Bytes;
import java.util.concurrent.atomic.AtomicLongArray;

/** A Bloom filter, with one hash, of the names that a shard has on one disk. Thread-safe. */
final class NameFilter {
  private static final int INDEX_BITS = 16;

  private final AtomicLongArray words = new AtomicLongArray((1 << INDEX_BITS) / Long.SIZE);
  private volatile boolean isComplete;
  private volatile boolean hasDeletedNames;

  void add(Bytes name) {
    int bit = bitOf(name);
    words.accumulateAndGet(bit / Long.SIZE, 1L << bit, (word, mask) -> word | mask);
  }

  /** Until then it rules out no name. */
  void onComplete() {
    isComplete = true;
  }

  void onDeletion() {
    hasDeletedNames = true;
  }

  boolean rulesOut(Bytes name) {
    int bit = bitOf(name);
    return isComplete && (words.get(bit / Long.SIZE) & (1L << bit)) == 0;
  }

  /** Whether a new one would rule out more. */
  boolean hasDeletedNames() {
    return hasDeletedNames;
  }

  private static int bitOf(Bytes name) {
    return (name.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - INDEX_BITS);
  }
}
