package dev.troupe.cluster.remote;

/** A session's timer. */
@FunctionalInterface
interface SessionTimer {
  /** Runs a step after a delay and under the peer's lock, unless the session has ended by then. */
  void run(long nanos, Runnable step);
}
