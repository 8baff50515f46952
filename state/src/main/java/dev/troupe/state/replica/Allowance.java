package dev.troupe.state.replica;

import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * Bounds the bytes that one turn of the store reads, since it holds all its results until it ends.
 * A job's weight counts rows, and nobody knows how large those are before they are read.
 *
 * <p>Small results have a bound of their own, and go on once the large ones have had their share.
 * So a crowd that asks for one large value keeps nobody else from reading.
 */
final class Allowance {
  private static final int SMALL_BYTES = 16 << 10;
  private static final int KEPT_BYTES = 16 << 20;

  /** Beyond this nothing is even read, as the results that are dropped take time too. */
  private static final int READ_BYTES = 2 * KEPT_BYTES;

  private final Set<Object> tooLarge = new HashSet<>();
  private long largeBytes;
  private long smallBytes;

  static boolean isLarge(int bytes) {
    return bytes > SMALL_BYTES;
  }

  /** A turn begins. */
  void renew() {
    tooLarge.clear();
    largeBytes = 0;
    smallBytes = 0;
  }

  /**
   * The result of a read, unless the turn has no room for it.
   *
   * @param question equal for reads that have the same result
   */
  <T> Optional<T> read(Object question, Supplier<T> read, ToIntFunction<T> size) {
    if (Math.max(largeBytes, smallBytes) > READ_BYTES
        || (!tooLarge.isEmpty() && tooLarge.contains(question))) {
      return Optional.empty();
    }
    T result = read.get();
    int bytes = size.applyAsInt(result);
    if (isLarge(bytes)) {
      boolean hasRoom = largeBytes < KEPT_BYTES;
      largeBytes += bytes;
      if (!hasRoom) {
        tooLarge.add(question);
        return Optional.empty();
      }
    } else {
      smallBytes += bytes;
    }
    return Optional.of(result);
  }
}
