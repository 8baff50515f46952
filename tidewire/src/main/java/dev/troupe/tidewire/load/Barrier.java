package dev.troupe.tidewire.load;

import dev.troupe.state.SharedSet;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Where some nodes wait for each other, through shared state. */
record Barrier(Stage stage, Set<Integer> nodes, Duration timeout) {
  record Arrival(int node, Instant at) {}

  /** Returns when the last of them arrived, or nothing if one did not in time. */
  Optional<Instant> tryPass(String name) throws InterruptedException {
    Map<Integer, Instant> arrived = gather(name);
    return arrived.keySet().containsAll(nodes) ? Optional.of(latest(arrived)) : Optional.empty();
  }

  /** Returns when the last of them arrived. */
  Instant pass(String name) throws InterruptedException {
    Map<Integer, Instant> arrived = gather(name);
    Set<Integer> missing = new HashSet<>(nodes);
    missing.removeAll(arrived.keySet());
    if (!missing.isEmpty()) {
      throw new IllegalStateException(
          "The nodes %s did not get to '%s' within %s. See their logs"
              .formatted(missing, name, timeout));
    }
    return latest(arrived);
  }

  private Map<Integer, Instant> gather(String name) throws InterruptedException {
    SharedSet<Arrival> set = stage.node().state().set("barrier/" + name, Arrival.class);
    Map<Integer, Instant> arrived = new ConcurrentHashMap<>();
    var _ = set.add(new Arrival(stage.index(), Instant.now())).retrying(timeout);
    try (var _ =
        set.subscribe(change -> change.added().forEach(one -> arrived.put(one.node, one.at)))) {
      RunClock.await(() -> arrived.keySet().containsAll(nodes), timeout);
    }
    return Map.copyOf(arrived);
  }

  private static Instant latest(Map<Integer, Instant> arrived) {
    return arrived.values().stream().max(Comparator.naturalOrder()).orElseThrow();
  }
}
