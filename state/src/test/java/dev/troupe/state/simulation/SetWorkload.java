package dev.troupe.state.simulation;

import static dev.troupe.cluster.simulation.Violation.check;
import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Shards;
import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.state.SharedSet;
import dev.troupe.state.State;
import dev.troupe.state.crdt.Places;
import dev.troupe.state.disk.MemoryStorage;
import dev.troupe.state.simulation.Clients.Attempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Adds each number once, and removes some. Every node subscribes to every set. */
final class SetWorkload implements Workload {
  static final List<String> KEYS = List.of("set/a", "set/b", "set/c", "set/d", "set/e");
  private static final Bytes ROOT = Places.root("set<Integer>");

  private static final class Element {
    final int number;
    final String key;
    final Attempt add;
    @Nullable Attempt remove;

    /** Whether the remover cannot have missed the add. */
    boolean observed;

    Element(int number, String key, Attempt add) {
      this.number = number;
      this.key = key;
      this.add = add;
    }

    boolean mustStay() {
      return add.isAcknowledged() && (remove == null || remove.isRefused());
    }

    boolean mustBeGone() {
      return add.isRefused() || (observed && remove != null && remove.isAcknowledged());
    }

    @Override
    public String toString() {
      return "%d in %s (add: %s; remove: %s)".formatted(number, key, add, remove);
    }
  }

  private final Clients clients;
  private final Simulation simulation;
  private final IntSupplier lostDisks;
  private final List<Element> elements = new ArrayList<>();
  private final Map<NodeId, Map<String, Set<Integer>>> subscribers = new HashMap<>();

  SetWorkload(Clients clients, IntSupplier lostDisks) {
    this.clients = clients;
    this.simulation = clients.simulation;
    this.lostDisks = lostDisks;
  }

  @Override
  public void onBoot(SimulatedNode node) {
    var sets = new HashMap<String, Set<Integer>>();
    subscribers.put(node.id(), sets);
    for (String key : KEYS) {
      set(node, key).subscribe(change -> clients.verify(() -> apply(sets, key, change)));
    }
  }

  private static void apply(
      Map<String, Set<Integer>> sets, String key, SharedSet.Change<Integer> change) {
    check(change.snapshot() != sets.containsKey(key), "only the first change is a snapshot");
    Set<Integer> set = sets.computeIfAbsent(key, _ -> new HashSet<>());
    change.removed().forEach(gone -> check(set.remove(gone), "%d went, but never came", gone));
    change.added().forEach(come -> check(set.add(come), "%d came twice", come));
  }

  @Override
  public void act(SimulatedNode node) {
    switch (simulation.random().nextInt(6)) {
      case 0, 1, 2 -> add(node);
      case 3, 4 -> remove(node);
      default -> read(node);
    }
  }

  private void add(SimulatedNode node) {
    int number = elements.size();
    String key = simulation.pick(KEYS);
    Attempt add =
        clients.record(node, set(node, key).add(number), () -> audit(elements.get(number)));
    elements.add(new Element(number, key, add));
  }

  private void remove(SimulatedNode node) {
    int among = Math.min(elements.size(), simulation.random().nextBoolean() ? 8 : 1000);
    if (among == 0) {
      return;
    }
    Element element = elements.get(elements.size() - 1 - simulation.random().nextInt(among));
    if (element.remove == null) {
      boolean isOwn = element.add.isAcknowledged() && element.add.node.equals(node.id());
      element.observed = isOwn || Clients.isSettled(element.add, clients.calmSince);
      element.remove =
          clients.record(node, set(node, element.key).remove(element.number), () -> {});
    }
  }

  /**
   * Whatever disk it has come back with, a replica must not answer with less than was everywhere.
   */
  private void read(SimulatedNode node) {
    read(StateCluster.state(node), simulation.pick(KEYS));
  }

  void read(State state, String key) {
    long calm = clients.calmSince;
    state
        .set(key, Integer.class)
        .read()
        .thenAccept(
            read -> {
              simulation.count("reads");
              clients.verify(() -> checkValue(key, read, calm));
            });
  }

  /** Checks that every subscriber has been told of all that was acknowledged before a time. */
  void checkSubscribers(long time) {
    for (SimulatedNode node : simulation.nodes()) {
      for (String key : KEYS) {
        Set<Integer> told = requireNonNull(subscribers.get(node.id())).get(key);
        try {
          checkValue(key, told == null ? Set.of() : told, time);
        } catch (AssertionError late) {
          throw new AssertionError("the subscriber on " + node + " is late: " + late.getMessage());
        }
      }
    }
  }

  /** Checks that each element that must stay is on three disks, less those that were lost. */
  void audit() {
    elements.forEach(this::audit);
  }

  private void audit(Element element) {
    if (element.mustStay()) {
      List<Machine> holders = holders(element);
      check(
          holders.size() >= Group.HOMES - lostDisks.getAsInt(),
          "%s is only on %s, with %d disks lost",
          element,
          holders,
          lostDisks.getAsInt());
    }
  }

  private List<Machine> holders(Element element) {
    Bytes place = Places.child(ROOT, simulation.codec().encode(element.number));
    return simulation.machines().stream().filter(m -> holds(m, element.key, place)).toList();
  }

  private static boolean holds(Machine machine, String key, Bytes place) {
    var storage = SimulatedStorage.of(machine);
    int shard = Shards.of(key, StateCluster.SHARDS);
    return storage.condition() != MemoryStorage.Condition.DAMAGED
        && !storage.recovered().within(shard, key, place, Bytes.EMPTY, 1, false).rows().isEmpty();
  }

  @Override
  public CompletableFuture<?> survey() {
    return Clients.all(KEYS.stream().map(this::survey).toList());
  }

  private CompletableFuture<Void> survey(String key) {
    return clients.survey(
        key,
        state -> state.set(key, Integer.class),
        value -> {
          checkValue(key, value, Long.MAX_VALUE);
          for (SimulatedNode node : simulation.nodes()) {
            Set<Integer> told = requireNonNull(subscribers.get(node.id())).get(key);
            check(value.equals(told), "the subscriber on %s has %s, not %s", node, told, value);
          }
        });
  }

  private void checkValue(String key, Set<Integer> value, long calm) {
    for (Element element : elements) {
      if (value.contains(element.number)) {
        check(element.key.equals(key), "%s is in %s", element, key);
        boolean everywhere = element.add.isRefused() || Clients.isSettled(element.remove, calm);
        check(!(everywhere && element.mustBeGone()), "%s is there", element);
      } else if (element.key.equals(key) && Clients.isSettled(element.add, calm)) {
        if (element.mustStay()) {
          throw new AssertionError(element + " is missing; it is on " + holders(element));
        }
      }
    }
  }

  private static SharedSet<Integer> set(SimulatedNode node, String key) {
    return StateCluster.state(node).set(key, Integer.class);
  }
}
