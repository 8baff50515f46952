package dev.troupe.names.keeping;

import dev.troupe.process.Reason;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The dead runs of kept processes that have made way for a successor on this node, although their
 * last sends are still waiting. Thread-safe.
 *
 * <p>Invariant: each counts as one of its name's {@link OpenWrites}, so no successor starts on
 * another node before those sends are over. One on this node queues its own sends behind them.
 */
public final class Predecessors {
  private final OpenWrites writes;
  private final Map<String, List<Worker>> byName = new ConcurrentHashMap<>();

  /** The names whose move has given way to a new run here. Another try would only do the same. */
  private final Set<String> staying = ConcurrentHashMap.newKeySet();

  Predecessors(OpenWrites writes) {
    this.writes = writes;
  }

  /** Those of one name, oldest first. */
  public List<Worker> of(String name) {
    return byName.getOrDefault(name, List.of());
  }

  void add(String name, Worker dead) {
    writes.onMade(name);
    byName.put(name, Stream.concat(of(name).stream(), Stream.of(dead)).toList());
  }

  /** The last sends of this run are over. */
  void remove(String name, Worker dead) {
    if (of(name).contains(dead)) {
      List<Worker> rest = of(name).stream().filter(it -> it != dead).toList();
      byName.compute(name, (_, _) -> rest.isEmpty() ? null : rest);
      if (rest.isEmpty()) {
        staying.remove(name);
      }
      writes.onEnded(name);
    }
  }

  /** The name must have a predecessor, and stays on this node for as long as it has any. */
  void putOffMoves(String name) {
    staying.add(name);
  }

  boolean keepHere(String name) {
    return staying.contains(name);
  }

  /** The name is lost, so their sends could come after those of a successor elsewhere. */
  void dropSendsOf(String name) {
    of(name).forEach(dead -> dead.evict(Reason.NAME_LOST));
  }
}
