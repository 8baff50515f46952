package dev.troupe.log.time;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Gives the transfers of repairs, or of merges, their turns. Reads share the bulk lane with them,
 * and wait behind all that is on its way.
 *
 * <p><b>Invariant:</b> those that run are expected to weigh a window at most, and one more
 * transfer. The window shrinks while transfers are late, and grows while they are not.
 */
public final class Transfers {
  private static final int MOST_BYTES = 4 << 20;
  private static final int LEAST_BYTES = 512 << 10;
  private static final long LATE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Transfer(long bytes, Consumer<Runnable> start) {}

  /** Bounded by the repairs or merges that run. */
  private final Queue<Transfer> waiting = new ArrayDeque<>();

  private final LongSupplier nanoTime;
  private long window = LEAST_BYTES;
  private long runningBytes;

  public Transfers(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** {@code start} is given what it must run once, in a later step, when it has ended. */
  public void add(long bytes, Consumer<Runnable> start) {
    waiting.add(new Transfer(bytes, start));
    startMore();
  }

  private void startMore() {
    while (runningBytes < window && waiting.poll() instanceof Transfer next) {
      runningBytes += next.bytes();
      long began = nanoTime.getAsLong();
      next.start().accept(() -> onEnded(next.bytes(), began));
    }
  }

  private void onEnded(long bytes, long began) {
    if (nanoTime.getAsLong() - began > LATE_NANOS) {
      window = Math.max(window - bytes / 2, LEAST_BYTES);
    } else if (!waiting.isEmpty()) {
      window = Math.min(window + bytes / 4, MOST_BYTES);
    }
    runningBytes -= bytes;
    startMore();
  }
}
