package dev.troupe.process.spi;

import dev.troupe.process.Reason;
import java.util.LinkedHashMap;
import java.util.List;
import jdk.jfr.Category;
import jdk.jfr.Event;
import jdk.jfr.FlightRecorder;
import jdk.jfr.Label;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;

/** How often those children were restarted that were restarted last, for operators. Thread-safe. */
public final class RestartTally {
  private static final int MOST_CHILDREN = 1000;

  /** One child, over all its pids. */
  public record Entry(String supervisor, Object child, long restarts, Reason lastReason) {}

  private record Key(String supervisor, Object child) {}

  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>();
  private long total;

  /** Counts a restart. */
  public void add(String supervisor, Object child, Reason reason) {
    tellFlightRecorder(supervisor, child, reason);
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

  private static void tellFlightRecorder(String supervisor, Object child, Reason reason) {
    if (FlightRecorder.isInitialized()) {
      var event = new RestartEvent();
      event.supervisor = supervisor;
      event.child = child.toString();
      event.reason = reason.toString();
      event.commit();
    }
  }

  @Name("troupe.Restart")
  @Label("Child Restarted")
  @Category("Troupe")
  @StackTrace(false)
  private static final class RestartEvent extends Event {
    String supervisor = "";
    String child = "";
    String reason = "";
  }
}
