package dev.troupe.node.health;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What can be measured of a machine. */
public interface Examination {
  /**
   * Parts of a node's cores, from 0 to 1.
   *
   * @param denied what a virtual machine's host or other programs have taken
   */
  record Cores(double used, double denied) {
    /** What the node could have had besides. */
    public double idle() {
      return Math.max(0, 1 - used - denied);
    }
  }

  /** Writes a few bytes to the node's disk, and tells how long their sync took. It never fails. */
  CompletableFuture<Duration> timeSync();

  /** Whether the node is filling its disk, which may then be slow without being sick. */
  boolean isCatchingUp();

  /** How long work has lately waited for a worker or for the network's thread. */
  Duration queueWait();

  /** Since the last call. */
  Cores cores();

  /** The peers that answer, but to which packets were lost or held up since the last call. */
  CompletableFuture<Set<String>> poorLinks();
}
