package dev.troupe.cluster.transport;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * Is given each count of bytes that a node sends or receives, and says whether they are many. Fewer
 * are many too if they fill the network's thread, as they do in small packets on a slow machine.
 */
final class HeavyTraffic implements IntPredicate {
  /** In large packets it takes about a quarter of the network's thread. */
  private static final long MANY_BYTES_A_SECOND = 128L << 20;

  private static final long FEW_BYTES_A_SECOND = MANY_BYTES_A_SECOND / 2;

  /** Of a core. The socket threads cost a quarter more, so they are a last resort. */
  private static final double FULL = 0.8;

  /** What is left to that thread without the sockets, at two thirds of that load. */
  private static final double RELIEVED = 0.3;

  private static final int PERIODS_TO_CHANGE = 4;
  private static final long PERIOD = Duration.ofMillis(250).toNanos();

  private final LongSupplier clock;
  private final LongSupplier cpuOfCaller;
  private long periodBegan;
  private long cpuAtPeriod = -1;
  private int periodsOtherwise;
  private long bytes;
  private boolean areMany;
  private boolean fillThread;

  HeavyTraffic() {
    this(System::nanoTime, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  /** {@code cpuOfCaller} is negative for a worker, which has the loop only while it is light. */
  HeavyTraffic(LongSupplier clock, LongSupplier cpuOfCaller) {
    this.clock = clock;
    this.cpuOfCaller = cpuOfCaller;
    periodBegan = clock.getAsLong();
  }

  @Override
  public boolean test(int count) {
    bytes += count;
    long age = clock.getAsLong() - periodBegan;
    if (age >= PERIOD) {
      endPeriod(age);
    }
    return areMany || fillThread;
  }

  private void endPeriod(long age) {
    long cpu = cpuOfCaller.getAsLong();
    boolean isFull = cpuAtPeriod >= 0 && cpu - cpuAtPeriod > (fillThread ? RELIEVED : FULL) * age;
    periodsOtherwise = isFull == fillThread ? 0 : periodsOtherwise + 1;
    if (periodsOtherwise == PERIODS_TO_CHANGE) {
      fillThread = isFull;
      periodsOtherwise = 0;
    }
    areMany = bytes * 1e9 / age > (areMany ? FEW_BYTES_A_SECOND : MANY_BYTES_A_SECOND);
    cpuAtPeriod = cpu;
    periodBegan += age;
    bytes = 0;
  }
}
