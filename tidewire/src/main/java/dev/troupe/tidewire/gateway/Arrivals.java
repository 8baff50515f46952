package dev.troupe.tidewire.gateway;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Dates the requests that an event loop reads. Those that it reads just after it has stood still
 * may have lain in their sockets all that time. It runs on that loop.
 */
final class Arrivals {
  static final Duration BETWEEN_TICKS = Duration.ofMillis(20);

  private static final long A_STANDSTILL = Duration.ofMillis(500).toNanos();

  /** Between two ticks the loop accepts 16 connections, and reads those that it has. */
  private static final int TICKS_TO_CATCH_UP = Callers.PLACES / 16 + 4;

  private final LongSupplier clock;
  private long tickedAt;

  /**
   * The tick before. The loop has looked at its sockets since, which it may not have since the
   * last.
   */
  private long lookedAfter;

  private long stoodStillSince;
  private int ticksBehind;

  Arrivals(LongSupplier clock) {
    this.clock = clock;
    tickedAt = clock.getAsLong();
    lookedAfter = tickedAt;
  }

  void tick() {
    long now = clock.getAsLong();
    if (now - tickedAt > A_STANDSTILL) {
      stoodStillSince = ticksBehind > 0 ? stoodStillSince : tickedAt;
      ticksBehind = TICKS_TO_CATCH_UP;
    } else if (ticksBehind > 0) {
      ticksBehind--;
    }
    lookedAfter = tickedAt;
    tickedAt = now;
  }

  long now() {
    return clock.getAsLong();
  }

  /** The earliest time at which a request that is read now may have reached this machine. */
  long earliest() {
    return ticksBehind > 0 ? stoodStillSince : lookedAfter;
  }
}
