package dev.troupe.topics.relay;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/** A node's readers that have been live, and are to hear of its lapses. Thread-safe. */
final class LapsingReaders {
  /** Weakly, since nothing tells when a reader is dropped or its process ends. */
  private final Set<ReaderLapses> all = Collections.newSetFromMap(new WeakHashMap<>());

  synchronized void add(ReaderLapses reader) {
    all.add(reader);
  }

  /** A lapse has begun or ended. */
  void wakeAll() {
    present().forEach(ReaderLapses::wake);
  }

  private synchronized List<ReaderLapses> present() {
    return List.copyOf(all);
  }
}
