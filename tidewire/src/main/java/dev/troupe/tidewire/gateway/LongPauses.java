package dev.troupe.tidewire.gateway;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Notices when an event loop has stood still for so long that a request in one of its sockets may
 * have been given up by its sender. Only that loop calls it.
 */
final class LongPauses {
  /** By {@link System#nanoTime}. */
  record Pause(long began, long ended) {}

  private static final long LONG = TimeUnit.SECONDS.toNanos(3);
  private static final int TICK_MILLIS = 250;

  private long ranAt = System.nanoTime();
  private @Nullable Pause last;

  LongPauses(EventExecutor loop) {
    loop.scheduleWithFixedDelay(this::last, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** The latest, even if it has ended only with this call. */
  @Nullable Pause last() {
    long now = System.nanoTime();
    if (now - ranAt >= LONG) {
      last = new Pause(ranAt, now);
    }
    ranAt = now;
    return last;
  }
}
