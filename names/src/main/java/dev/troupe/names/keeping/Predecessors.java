package dev.troupe.names.keeping;

import dev.troupe.process.Reason;
import java.util.List;
import java.util.Map;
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
      writes.onEnded(name);
    }
  }

  /** The name is lost, so their sends could come after those of a successor elsewhere. */
  void dropSendsOf(String name) {
    of(name).forEach(dead -> dead.evict(Reason.NAME_LOST));
  }
}
