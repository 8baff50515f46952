package dev.troupe.state.read;

import dev.troupe.cluster.protocol.Host;
import java.time.Duration;

/**
 * Recent events after which acknowledged writes may be where an {@link Observation} does not look.
 */
public final class Disturbances {
  /** Hints reach their homes within this time. */
  private static final Duration CONVERGENCE = Duration.ofSeconds(3);

  private final Host<?> host;
  private long lastEvent;

  /** A start is such an event. */
  public Disturbances(Host<?> host) {
    this.host = host;
    lastEvent = host.nanoTime();
  }

  /** A stream has opened. */
  public void onPeerUp() {
    lastEvent = host.nanoTime();
  }

  boolean hasJustHealed() {
    return host.nanoTime() - lastEvent < CONVERGENCE.toNanos();
  }
}
