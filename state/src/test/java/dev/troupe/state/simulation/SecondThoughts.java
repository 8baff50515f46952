package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.process.NodeId;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.WriteOutcome;
import dev.troupe.state.simulation.Clients.Attempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A node adds an element, perhaps again, and soon removes it. If all of that was acknowledged, the
 * element is gone for good.
 */
final class SecondThoughts implements Workload {
  private static final int KEYS = 8;
  private static final int PENDING_PER_NODE = 12;

  private record Element(int number, List<Attempt> adds) {
    boolean isAcknowledged() {
      return adds.stream().allMatch(Attempt::isAcknowledged);
    }

    boolean hasFailed() {
      return adds.stream().anyMatch(Attempt::hasFailed);
    }
  }

  private final Clients clients;
  private final Simulation simulation;
  private final Map<NodeId, List<Element>> pending = new HashMap<>();
  private final List<Element> removed = new ArrayList<>();
  private int added;

  SecondThoughts(Clients clients) {
    this.clients = clients;
    simulation = clients.simulation;
  }

  @Override
  public void act(SimulatedNode node) {
    List<Element> own = pending.computeIfAbsent(node.id(), _ -> new ArrayList<>());
    own.removeIf(Element::hasFailed);
    int choice = simulation.random().nextInt(PENDING_PER_NODE);
    if (choice >= own.size()) {
      own.add(new Element(added++, new ArrayList<>()));
      add(node, own.getLast());
    } else if (simulation.random().nextInt(3) == 0) {
      add(node, own.get(choice));
    } else if (own.get(choice).isAcknowledged()) {
      remove(node, own.remove(choice));
    }
  }

  /** One that fails is made anew, which is no retry, as a careless client would. */
  private void remove(SimulatedNode node, Element element) {
    Write remove = set(StateCluster.state(node), element.number).remove(element.number);
    remove
        .outcome()
        .thenAccept(
            outcome -> {
              if (outcome instanceof WriteOutcome.Acknowledged) {
                removed.add(element);
              } else {
                pending.computeIfAbsent(node.id(), _ -> new ArrayList<>()).add(element);
              }
            });
  }

  private void add(SimulatedNode node, Element element) {
    var set = set(StateCluster.state(node), element.number);
    element.adds.add(clients.record(node, set.add(element.number), () -> {}));
  }

  @Override
  public CompletableFuture<?> survey() {
    var parts = new ArrayList<CompletableFuture<?>>();
    for (int number = 0; number < KEYS; number++) {
      int key = number;
      parts.add(clients.survey(key(key), state -> set(state, key), this::checkValue));
      // No node may go on doubting its own writes.
      simulation.nodes().forEach(node -> parts.add(set(StateCluster.state(node), key).remove(-1)));
    }
    return Clients.all(parts);
  }

  private void checkValue(Set<Integer> value) {
    for (Element element : removed) {
      check(!value.contains(element.number), "%s was removed, and is there", element);
    }
  }

  private static SharedSet<Integer> set(State state, int number) {
    return state.set(key(number), Integer.class);
  }

  private static String key(int number) {
    return "thoughts/" + number % KEYS;
  }
}
