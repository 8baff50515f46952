package dev.troupe.tidewire.gateway;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The WebSockets of one event loop. In place of a timer for each, it looks at them all about twice
 * a second, a few at a time. Only that loop calls it.
 */
final class Sweep {
  private static final int TICK_MILLIS = 50;
  private static final int TICKS_PER_ROUND = 10;

  /** A loop that has not come by for so long has stalled, as in a pause of its node. */
  private static final long STALL = TimeUnit.SECONDS.toNanos(1);

  /** By then what clients have sent during a stall has been read. */
  private static final long TO_CATCH_UP = TimeUnit.SECONDS.toNanos(10);

  /** A closed one stays until the sweep comes by. */
  private final List<Meter> meters = new ArrayList<>();

  private int next;
  private long ranAt = System.nanoTime();
  private long stallNanos;
  private long stallEndedAt = ranAt;

  Sweep(EventExecutor loop) {
    loop.scheduleWithFixedDelay(this::tick, TICK_MILLIS, TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  void add(Meter meter) {
    meters.add(meter);
  }

  void dismissAll(Farewell why) {
    meters.forEach(meter -> meter.dismiss(why));
  }

  /** For how many nanoseconds this loop has lately stood still. */
  long recentStall(long now) {
    noteRunning(now);
    return stallNanos;
  }

  private void noteRunning(long now) {
    if (now - ranAt >= STALL) {
      stallNanos += now - ranAt;
      stallEndedAt = now;
    } else if (now - stallEndedAt >= TO_CATCH_UP) {
      stallNanos = 0;
    }
    ranAt = now;
  }

  private void tick() {
    long now = System.nanoTime();
    noteRunning(now);
    // Once, since a read of a clock waits for all cache misses that are under way.
    double dateNow = Tokens.now();
    for (int left = Math.ceilDiv(meters.size(), TICKS_PER_ROUND); left > 0 && !meters.isEmpty(); ) {
      next = next < meters.size() ? next : 0;
      Meter meter = meters.get(next);
      if (meter.isOpen()) {
        meter.checkDeadlines(now, dateNow);
        next++;
        left--;
      } else {
        meters.set(next, meters.getLast());
        meters.removeLast();
      }
    }
  }
}
