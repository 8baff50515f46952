package dev.troupe.names.keeping;

import dev.troupe.names.rpc.NamesRpc;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts the writes to shared state that each kept process of this node has made, and that have no
 * outcome yet. Such a write is refused once the name has been given up, so a process that moves,
 * stops or is closed with its node keeps its name until they have ended. Every write has a
 * deadline, which bounds that wait.
 *
 * <p>A dead process's messages by name count as one more, until they are known to have arrived.
 * Otherwise those of a successor on another node could overtake them.
 */
public final class OpenWrites {
  private final NamesRpc rpc;
  private final Map<String, Integer> counts = new ConcurrentHashMap<>();
  private final Map<String, Runnable> waiting = new ConcurrentHashMap<>();

  OpenWrites(NamesRpc rpc) {
    this.rpc = rpc;
  }

  /** A process of this name has made a write. Thread-safe. */
  public void onMade(String name) {
    counts.merge(name, 1, Integer::sum);
  }

  /** One of its writes has an outcome. Thread-safe. */
  public void onEnded(String name) {
    if (counts.computeIfPresent(name, (_, count) -> count > 1 ? count - 1 : null) == null) {
      Runnable then = waiting.remove(name);
      if (then != null) {
        rpc.soon(then);
      }
    }
  }

  boolean haveAllEnded() {
    return counts.isEmpty();
  }

  /** Runs {@code then} once a name has no open writes, which is usually at once. */
  void afterAll(String name, Runnable then) {
    waiting.put(name, then);
    if (!counts.containsKey(name) && waiting.remove(name, then)) {
      then.run();
    }
  }
}
