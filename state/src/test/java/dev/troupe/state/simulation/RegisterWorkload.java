package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.state.Write;
import dev.troupe.state.simulation.Clients.Attempt;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Sets registers to numbers that are used once. A value goes only if a write may have seen it. */
final class RegisterWorkload implements Workload {
  private static final int REGISTERS = 10;

  private final Clients clients;
  private final Map<String, List<Attempt>> writes = new TreeMap<>();

  RegisterWorkload(Clients clients) {
    this.clients = clients;
  }

  @Override
  public void act(SimulatedNode node) {
    String key = "register/" + clients.simulation.random().nextInt(REGISTERS);
    List<Attempt> own = writes.computeIfAbsent(key, _ -> new ArrayList<>());
    Write write = StateCluster.state(node).register(key, Integer.class).set(own.size());
    own.add(clients.record(node, write, () -> {}));
  }

  @Override
  public CompletableFuture<?> survey() {
    var surveys = new ArrayList<CompletableFuture<Void>>();
    writes.forEach(
        (key, own) ->
            surveys.add(
                clients.survey(
                    key,
                    state -> state.register(key, Integer.class),
                    values -> checkValues(key, own, values))));
    return Clients.all(surveys);
  }

  private void checkValues(String key, List<Attempt> writes, Set<Integer> values) {
    boolean wasSet = writes.stream().anyMatch(Attempt::isAcknowledged);
    check(!wasSet || !values.isEmpty(), "%s is empty", key);
    for (int value = 0; value < writes.size(); value++) {
      Attempt write = writes.get(value);
      if (values.contains(value)) {
        check(!write.isRefused(), "%s holds %s", key, write);
        check(
            writes.stream()
                .noneMatch(
                    w -> w.isAcknowledged() && w.node.equals(write.node) && w.began > write.ended),
            "%s holds %s, which its own node has replaced",
            key,
            write);
      } else if (write.isAcknowledged()) {
        check(
            writes.stream()
                .anyMatch(
                    w ->
                        w != write
                            && !w.isRefused()
                            && !clients.causality.cannotHaveSeen(w, write)),
            "%s has lost %s",
            key,
            write);
      }
    }
  }
}
