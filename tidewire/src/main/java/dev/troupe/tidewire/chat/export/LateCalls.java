package dev.troupe.tidewire.chat.export;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/**
 * Makes the pushes that come after their export, which the library does not watch. Every export of
 * the node waits for such a call, so one that hangs is interrupted, and those that fail get a third
 * of the time at most. Not thread-safe.
 */
final class LateCalls {
  /** Longer than a webhook may take, and shorter than an export may wait. */
  private static final Duration LEAST_PATIENCE = Duration.ofSeconds(22);

  private static final long A_MOMENT = Duration.ofSeconds(1).toNanos();

  private final LongSupplier clock;

  /** It doubles with each interruption, so a notifier that is only slow gets through. */
  private Duration patience = LEAST_PATIENCE;

  private long retriesFrom;

  LateCalls(LongSupplier clock) {
    this.clock = clock;
    retriesFrom = clock.getAsLong();
  }

  /** Whether what has failed before may be tried now. A quick failure holds up no other. */
  boolean mayRetry() {
    return retriesFrom - clock.getAsLong() <= A_MOMENT;
  }

  /** It returns only once the call has. */
  void make(Callable<?> call) throws Exception {
    long began = clock.getAsLong();
    var task = new FutureTask<>(call);
    Thread thread = Thread.startVirtualThread(task);
    try {
      var _ = task.get(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (Exception failure) {
      patience = failure instanceof TimeoutException ? patience.multipliedBy(2) : patience;
      thread.interrupt();
      thread.join();
      long now = clock.getAsLong();
      retriesFrom = now + 2 * (now - began);
      throw failure;
    }
  }
}
