package dev.troupe.names.route;

import dev.troupe.process.Pid;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Until when one lobby ignores the {@linkplain Fetching fetches} of each watcher. Thread-safe. */
final class FetchPauses {
  /** Null until the first fetch, which most lobbies never see. */
  private @Nullable Map<Pid<?>, Long> ends;

  /** Whether that watcher may fetch now. If so, it may not again for this long. */
  synchronized boolean admits(Pid<?> watcher, long now, long nanos) {
    if (ends != null) {
      ends.values().removeIf(end -> end - now <= 0);
      if (ends.containsKey(watcher)) {
        return false;
      }
    }
    pause(watcher, now, nanos);
    return true;
  }

  synchronized void pause(Pid<?> watcher, long now, long nanos) {
    if (ends == null) {
      ends = new HashMap<>(2);
    }
    ends.put(watcher, now + nanos);
  }
}
