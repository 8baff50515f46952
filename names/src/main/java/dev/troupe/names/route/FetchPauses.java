package dev.troupe.names.route;

import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Urgency;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Until when one lobby ignores the {@linkplain Fetching fetches} of each watcher. Thread-safe. */
final class FetchPauses {
  /** A fetch that can wait is refused sooner, and must not keep out one that cannot. */
  private record Fetcher(Pid<?> watcher, Urgency urgency) {}

  /** Null until the first fetch, which most lobbies never see. */
  private @Nullable Map<Fetcher, Long> ends;

  /** To whom what has been fetched is still being handed. No fetch of it is needed meanwhile. */
  private @Nullable Pid<?> beingServed;

  /** Whether that watcher may fetch now. If so, it may not again for this long. */
  synchronized boolean admits(Pid<?> watcher, Urgency urgency, long now, long nanos) {
    if (watcher.equals(beingServed)) {
      return false;
    }
    if (ends != null) {
      ends.values().removeIf(end -> end - now <= 0);
      if (ends.containsKey(new Fetcher(watcher, urgency))) {
        return false;
      }
    }
    pause(watcher, urgency, now, nanos);
    return true;
  }

  synchronized void beginServing(Pid<?> watcher) {
    beingServed = watcher;
  }

  synchronized void endServing(Pid<?> watcher) {
    if (watcher.equals(beingServed)) {
      beingServed = null;
    }
  }

  synchronized void pause(Pid<?> watcher, Urgency urgency, long now, long nanos) {
    if (ends == null) {
      ends = new HashMap<>(2);
    }
    ends.put(new Fetcher(watcher, urgency), now + nanos);
  }
}
