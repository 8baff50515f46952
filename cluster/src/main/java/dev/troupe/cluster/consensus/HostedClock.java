package dev.troupe.cluster.consensus;

import dev.troupe.cluster.protocol.Host;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/** The host's monotonic clock, in the shape of the wall clock that MicroRaft expects. */
final class HostedClock extends Clock {
  /** MicroRaft takes time 0 for a heartbeat, and would refuse votes until that was long ago. */
  private static final Instant START = Instant.EPOCH.plus(Duration.ofHours(1));

  private final Host<?> host;
  private final long origin;

  HostedClock(Host<?> host) {
    this.host = host;
    origin = host.nanoTime();
  }

  Duration age() {
    return Duration.ofNanos(host.nanoTime() - origin);
  }

  @Override
  public Instant instant() {
    return START.plus(age());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    throw new UnsupportedOperationException("this clock only measures durations");
  }
}
