package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.LinkedHashMap;
import java.util.List;

/** How often those children were restarted that were restarted last, for operators. Thread-safe. */
public final class RestartTally {
  private static final int MOST_CHILDREN = 1000;

  /** One child, over all its pids. */
  public record Entry(String supervisor, Object child, long restarts, Reason lastReason) {}

  private record Key(String supervisor, Object child) {}

  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>();
  private long total;

  RestartTally() {}

  /** That of a local process's node. */
  public static RestartTally of(Pid<?> local) {
    return AnyPid.of(local).engine().restarts();
  }

  /** Counts a restart. */
  public void add(String supervisor, Object child, Reason reason) {
    FlightEvents.restarted(supervisor, child, reason);
    var key = new Key(supervisor, child);
    synchronized (this) {
      total++;
      Entry before = entries.get(key);
      long restarts = before == null ? 1 : before.restarts + 1;
      entries.putLast(key, new Entry(supervisor, child, restarts, reason));
      if (entries.size() > MOST_CHILDREN) {
        entries.pollFirstEntry();
      }
    }
  }

  /** The children that are remembered. */
  public synchronized List<Entry> entries() {
    return List.copyOf(entries.values());
  }

  /** All restarts since the node started. */
  public synchronized long total() {
    return total;
  }
}
