package dev.troupe.cluster.transport;

import java.time.Duration;
import java.util.function.IntPredicate;

/** Is given each count of bytes that a node sends or receives, and says whether they are many. */
final class HeavyTraffic implements IntPredicate {
  /** It takes about a quarter of the network's thread. */
  private static final long MANY_BYTES_A_SECOND = 128L << 20;

  private static final long FEW_BYTES_A_SECOND = MANY_BYTES_A_SECOND / 2;
  private static final long PERIOD = Duration.ofMillis(250).toNanos();

  private long periodBegan = System.nanoTime();
  private long bytes;
  private boolean isHeavy;

  @Override
  public boolean test(int count) {
    bytes += count;
    long age = System.nanoTime() - periodBegan;
    if (age >= PERIOD) {
      isHeavy = bytes * 1e9 / age > (isHeavy ? FEW_BYTES_A_SECOND : MANY_BYTES_A_SECOND);
      periodBegan += age;
      bytes = 0;
    }
    return isHeavy;
  }
}
