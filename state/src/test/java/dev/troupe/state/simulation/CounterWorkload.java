package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.state.Kind;
import dev.troupe.state.SharedCounter;
import dev.troupe.state.SharedMap;
import dev.troupe.state.State;
import dev.troupe.state.simulation.Clients.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Increments the counters in a map. None is counted twice, and none that is acknowledged is lost.
 */
final class CounterWorkload implements Workload {
  private static final String KEY = "counters";
  private static final int COUNTERS = 12;

  private final Clients clients;
  private final Map<Integer, List<Attempt>> increments = new TreeMap<>();

  CounterWorkload(Clients clients) {
    this.clients = clients;
  }

  @Override
  public void act(SimulatedNode node) {
    int counter = clients.simulation.random().nextInt(COUNTERS);
    var counters = counters(StateCluster.state(node));
    Attempt increment = clients.record(node, counters.at(counter).increment(), () -> {});
    increments.computeIfAbsent(counter, _ -> new ArrayList<>()).add(increment);
  }

  @Override
  public CompletableFuture<?> survey() {
    return clients.survey(
        KEY,
        CounterWorkload::counters,
        values ->
            increments.forEach(
                (counter, attempts) -> {
                  long least = attempts.stream().filter(Attempt::isAcknowledged).count();
                  long most = attempts.stream().filter(attempt -> !attempt.isRefused()).count();
                  long value = values.getOrDefault(counter, 0L);
                  check(
                      least <= value && value <= most,
                      "counter %d is %d, not %d to %d",
                      counter,
                      value,
                      least,
                      most);
                }));
  }

  private static SharedMap<Integer, SharedCounter, Long> counters(State state) {
    return state.map(KEY, Integer.class, Kind.counter());
  }
}
