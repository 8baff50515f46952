package dev.troupe.state.read;

import dev.troupe.cluster.protocol.Host;
import dev.troupe.state.peer.Peers;
import java.time.Duration;

/**
 * Recent events after which acknowledged writes may be where an {@link Observation} does not look.
 */
public final class Disturbances {
  /** Hints reach their homes within this time. */
  private static final Duration CONVERGENCE = Duration.ofSeconds(3);

  private final Host<?> host;
  private final Peers peers;
  private long lastEvent;
  private boolean ownDiskFailed;

  /** A start is such an event. */
  public Disturbances(Host<?> host, Peers peers) {
    this.host = host;
    this.peers = peers;
    lastEvent = host.nanoTime();
  }

  /** A stream has opened. */
  public void onPeerUp() {
    lastEvent = host.nanoTime();
  }

  /** This node has failed to store something, or has lost what it had stored. */
  public void onOwnDiskFailure() {
    ownDiskFailed = true;
    lastEvent = host.nanoTime();
  }

  boolean hasJustHealed() {
    return host.nanoTime() - lastEvent < CONVERGENCE.toNanos();
  }

  /** True from a failure until the whole cluster has been in reach for a while. */
  boolean mayHaveLostOwnWrites() {
    ownDiskFailed &=
        hasJustHealed() || peers.membersInReach().size() < peers.view().members().size();
    return ownDiskFailed;
  }
}
