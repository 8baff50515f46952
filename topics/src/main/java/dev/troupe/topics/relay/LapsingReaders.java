package dev.troupe.topics.relay;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A node's readers that have been live, and are to hear of its lapses. Thread-safe. */
final class LapsingReaders {
  private static final int FIRST_SWEEP = 1024;

  private final Set<ReaderLapses> all = ConcurrentHashMap.newKeySet();

  /** Nothing tells when a reader's process ends, so those are dropped as the set doubles. */
  private volatile int nextSweep = FIRST_SWEEP;

  void add(ReaderLapses reader) {
    all.add(reader);
    if (all.size() >= nextSweep) {
      nextSweep = Integer.MAX_VALUE;
      all.removeIf(ReaderLapses::isGone);
      nextSweep = Math.max(FIRST_SWEEP, 2 * all.size());
    }
  }

  /** A lapse has begun or ended. */
  void wakeAll() {
    all.forEach(ReaderLapses::wake);
  }
}
