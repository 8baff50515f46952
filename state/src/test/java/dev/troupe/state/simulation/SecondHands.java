package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;

import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Shards;
import dev.troupe.state.SharedRegister;
import dev.troupe.state.State;
import dev.troupe.state.Write;
import dev.troupe.state.simulation.Clients.Attempt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A value that is on all its homes is erased, by one node after another and in any way there is,
 * until one of them is acknowledged. Then it is gone for good, whatever the others left half done.
 */
final class SecondHands implements Workload {
  private static final int IN_STOCK = 40;
  private static final int FIRST = 0;

  /** Long enough for the next to meet other witnesses. */
  private static final Duration BETWEEN_HANDS = Duration.ofSeconds(6);

  /** An element of a set, or the value of a register, under a key of its own. */
  private record Value(String key, boolean isElement, Attempt write, List<Attempt> erasures) {
    boolean isErased() {
      return erasures.stream().anyMatch(Attempt::isAcknowledged);
    }

    boolean isInDoubt() {
      return !isErased() && !erasures.stream().allMatch(Attempt::isRefused);
    }

    boolean hasRested(long now) {
      return now - erasures.getLast().began > BETWEEN_HANDS.toNanos();
    }
  }

  private final Clients clients;
  private final Simulation simulation;
  private final Siege siege;
  private final List<Value> open = new ArrayList<>();
  private final List<Value> all = new ArrayList<>();
  private int keys;

  SecondHands(Clients clients, Siege siege) {
    this.clients = clients;
    this.siege = siege;
    simulation = clients.simulation;
  }

  @Override
  public void act(SimulatedNode node) {
    open.removeIf(value -> value.isErased() || value.write.hasFailed());
    restock(node, shard(simulation.pick(SetWorkload.KEYS)));
    if (siege.isUnderWay()) {
      // The stock is kept for the nodes whose writes are likely to be left half done.
      boolean mayBegin =
          !simulation.network().isHealthy()
              && StateCluster.state(node).homes(siege.key()).contains(node.id().name());
      List<Value> due =
          in(shard(siege.key())).stream()
              .filter(value -> Clients.isSettled(value.write, clients.calmSince))
              .filter(value -> value.isInDoubt() ? value.hasRested(simulation.now()) : mayBegin)
              .toList();
      if (!due.isEmpty()) {
        erase(node, simulation.pick(due));
      }
    }
  }

  private void restock(SimulatedNode node, int shard) {
    if (in(shard).size() < IN_STOCK) {
      String key = nextKeyIn(shard);
      State state = StateCluster.state(node);
      boolean isElement = simulation.random().nextBoolean();
      Write write =
          isElement ? state.set(key, Integer.class).add(FIRST) : register(state, key).set(FIRST);
      open.add(new Value(key, isElement, clients.record(node, write, () -> {}), new ArrayList<>()));
      all.add(open.getLast());
    }
  }

  private void erase(SimulatedNode node, Value value) {
    State state = StateCluster.state(node);
    int way = simulation.random().nextInt(3);
    if (way == 0) {
      value.erasures.add(clients.record(node, state.delete(value.key), () -> {}));
    } else if (value.isElement) {
      var set = state.set(value.key, Integer.class);
      value.erasures.add(
          clients.record(node, way == 1 ? set.clear() : set.remove(FIRST), () -> {}));
    } else if (way == 1) {
      value.erasures.add(clients.record(node, register(state, value.key).clear(), () -> {}));
    } else {
      // It needs no home and may be concurrent with the first value, so it only leaves a doubt.
      register(state, value.key).set(FIRST + 1);
      value.erasures.add(new Attempt(node.id(), simulation.now(), clients.calmSince));
    }
  }

  @Override
  public CompletableFuture<?> survey() {
    return Clients.all(all.stream().filter(Value::isErased).map(this::survey).toList());
  }

  private CompletableFuture<Void> survey(Value value) {
    Consumer<Set<Integer>> isGone =
        left -> check(!left.contains(FIRST), "%s was erased, and is there", value);
    return value.isElement
        ? clients.survey(value.key, state -> state.set(value.key, Integer.class), isGone)
        : clients.survey(value.key, state -> register(state, value.key), isGone);
  }

  private List<Value> in(int shard) {
    return open.stream().filter(value -> shard(value.key) == shard).toList();
  }

  private String nextKeyIn(int shard) {
    while (true) {
      String key = "hands/" + keys++;
      if (shard(key) == shard) {
        return key;
      }
    }
  }

  private static int shard(String key) {
    return Shards.of(key, StateCluster.SHARDS);
  }

  private static SharedRegister<Integer> register(State state, String key) {
    return state.register(key, Integer.class);
  }
}
