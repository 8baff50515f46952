package dev.troupe.names.route;

import dev.troupe.names.wire.Keys;
import dev.troupe.process.Pid;
import dev.troupe.process.runtime.Engine;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The names of some waiting messages, and what can be told of their holders without asking. */
final class NameCounts {
  private final Map<String, Integer> counts = new LinkedHashMap<>(2);
  private int registered;

  /** Returns whether the name is new. */
  boolean add(String name) {
    boolean first = counts.merge(name, 1, Integer::sum) == 1;
    registered += first && !Keys.isKept(name) ? 1 : 0;
    return first;
  }

  /** Returns whether that was its last message. */
  boolean remove(String name) {
    boolean last = counts.merge(name, -1, (count, _) -> count == 1 ? null : count - 1) == null;
    registered -= last && !Keys.isKept(name) ? 1 : 0;
    return last;
  }

  boolean contains(String name) {
    return counts.containsKey(name);
  }

  List<String> all() {
    return List.copyOf(counts.keySet());
  }

  /** Any process may come to hold a registered name, whereas a kept one is born with its name. */
  boolean hasRegistered() {
    return registered > 0;
  }

  /** Whether a different name here may have the same holder. Two kept names never have. */
  boolean mayShareHolderWith(String name) {
    return Keys.isKept(name) ? registered > 0 : counts.size() > (contains(name) ? 1 : 0);
  }

  /** The names here that a process may hold, as far as this node knows. */
  Stream<String> mayBeHeldBy(Pid<?> pid, Router router) {
    if (counts.isEmpty()) {
      return Stream.empty();
    }
    return pid.node().equals(router.engine.id())
        ? router.resolver.namesOf(pid).stream().filter(this::contains)
        : counts.keySet().stream()
            .filter(name -> !Keys.isKept(name) || Engine.mayBeBornAs(pid, name));
  }
}
