package dev.troupe.node.health;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** What can be measured of a machine. */
public interface Examination {
  /** Writes a few bytes to the node's disk, and tells how long their sync took. It never fails. */
  CompletableFuture<Duration> timeSync();

  /** Whether the node is filling its disk, which may then be slow without being sick. */
  boolean isCatchingUp();

  /** How long work has lately waited for a worker or for the network's thread. */
  Duration queueWait();

  /** What part of its cores the node has used since the last call, from 0 to 1. */
  double shareOfCoresUsed();

  /** The peers that answer, but to which packets were lost or held up since the last call. */
  CompletableFuture<Set<String>> poorLinks();
}
