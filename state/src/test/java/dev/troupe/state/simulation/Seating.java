package dev.troupe.state.simulation;

import static java.util.Objects.requireNonNull;

import dev.troupe.cluster.membership.Horizons;
import dev.troupe.cluster.placement.Conditions;
import dev.troupe.cluster.placement.ReplicaPlacement;
import dev.troupe.cluster.protocol.Custody;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.cluster.view.Horizon;
import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.NodeId;
import dev.troupe.state.service.StateService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Stands in for membership, with the real placement. It is harsher than the real one: groups change
 * during any cut, soon after a node has stopped, and each node hears of a view late or never.
 */
final class Seating implements Seats {
  private static final Duration LOST_AFTER = Duration.ofSeconds(6);

  private final Simulation simulation;
  private final int shards;
  private final Map<String, Member> members = new TreeMap<>();
  private final Set<String> leaving = new TreeSet<>();
  private final Set<String> declared = new TreeSet<>();
  private final Map<String, Long> stoppedAt = new TreeMap<>();
  private final Map<String, Long> seatlessSince = new TreeMap<>();
  private final List<NodeId> listed = new ArrayList<>();
  private final List<NodeId> givenUp = new ArrayList<>();
  private final Map<NodeId, Long> published = new HashMap<>();
  private View view = new View(0, Map.of(), Set.of(), List.of());

  Seating(Simulation simulation, int shards) {
    this.simulation = simulation;
    this.shards = shards;
    simulation.every(Duration.ofMillis(300), this::step);
  }

  @Override
  public View view() {
    return view;
  }

  @Override
  public void onBoot(SimulatedNode node) {
    if (node.machine().starts() == 1) {
      node.part(StateService.class).handover().onWholeDisk();
    }
    members.put(node.id().name(), node.member());
    stoppedAt.remove(node.id().name());
    listed.removeIf(former -> former.name().equals(node.id().name()));
    if (view.number() > 0) {
      announce(view.groups());
    } else if (members.size() == simulation.machines().size()) {
      announce(ReplicaPlacement.first(members.values(), shards).groups());
    }
  }

  @Override
  public void onCrash(SimulatedNode node) {
    stoppedAt.put(node.id().name(), simulation.now());
  }

  @Override
  public void drain(SimulatedNode node, Predicate<Machine> mayLoseDisk) {
    Machine machine = node.machine();
    if (staying() <= Group.HOMES) {
      return;
    }
    if (!leaving.contains(machine.name())
        && simulation.random().nextBoolean()
        && mayLoseDisk.test(machine)) {
      simulation.count("node destroyed");
      machine.retire();
    } else {
      leave(machine.name());
    }
  }

  void leave(String name) {
    if (leaving.add(name)) {
      announce(view.groups());
    }
  }

  /** How many machines neither have gone nor are going. */
  long staying() {
    return simulation.machines().stream().filter(m -> !leaving.contains(m.name())).count();
  }

  @Override
  public boolean isSteady() {
    return leaving.isEmpty()
        && view.horizon().isCurrent()
        && members.size() == simulation.machines().size()
        && simulation.machines().stream()
            .allMatch(
                machine -> machine.isRunning() && settledView(machine.node()) == view.number())
        && ReplicaPlacement.next(view, Conditions.allSettled(view, Set.of())).equals(view.groups());
  }

  private void step() {
    Conditions conditions = conditions();
    List<Group> groups = ReplicaPlacement.next(view, conditions);
    boolean removed = false;
    for (String name : List.copyOf(members.keySet())) {
      if (mayRemove(name, groups, conditions)) {
        NodeId node = requireNonNull(members.remove(name)).id();
        if (conditions.lost().contains(name)) {
          listed.add(node);
        } else if (told().getOrDefault(node, Custody.NONE).inDoubt() || conditions.isGone(name)) {
          givenUp.add(node);
        }
        stoppedAt.remove(name);
        if (leaving.remove(name)) {
          simulation.count("node left");
          simulation.machine(name).retire();
          stoppedAt.remove(name);
        }
        removed = true;
      }
    }
    declared.addAll(conditions.declared());
    declared.retainAll(members.keySet());
    if (removed || !declared.equals(view.declared()) || !groups.equals(view.groups())) {
      simulation.count("views that moved seats");
      announce(groups);
    } else if (view.number() > 0 && hasNews(next(groups))) {
      announce(groups);
    }
  }

  private boolean hasNews(View next) {
    return !next.horizon().equals(view.horizon()) || !next.loss().equals(view.loss());
  }

  private Map<NodeId, Custody> told() {
    var told = new HashMap<NodeId, Custody>();
    for (SimulatedNode node : simulation.nodes()) {
      told.put(node.id(), node.part(StateService.class).handover().custody());
    }
    return told;
  }

  private View next(List<Group> groups) {
    if (view.number() == 0) {
      return new View(1, members, leaving, groups);
    }
    View next = view.followedBy(view.number() + 1, members, leaving, declared, Map.of(), groups);
    Horizon it = next.horizon();
    next = next.with(new Horizon(it.passed(), it.earlier(), it.due(), it.quiet(), givenUp));
    return Horizons.advance(view, next, told(), Long.MAX_VALUE);
  }

  private boolean mayRemove(String name, List<Group> next, Conditions conditions) {
    if (Stream.concat(view.groups().stream(), next.stream())
        .anyMatch(group -> group.places().contains(name))) {
      seatlessSince.remove(name);
      return false;
    }
    if (!leaving.contains(name)) {
      return conditions.isGone(name);
    }
    return conditions.hasSettled(name, seatlessSince.computeIfAbsent(name, _ -> view.number()));
  }

  private Conditions conditions() {
    var settled = new HashMap<String, Long>();
    simulation.nodes().forEach(node -> settled.put(node.id().name(), settledView(node)));
    var lost = new HashSet<String>();
    var destroyed = new HashSet<String>();
    stoppedAt.forEach(
        (name, time) -> {
          if (simulation.now() - time > LOST_AFTER.toNanos()) {
            (simulation.machine(name).isRetired() ? destroyed : lost).add(name);
          }
        });
    return new Conditions(settled, lost, destroyed);
  }

  private static long settledView(SimulatedNode node) {
    return node.part(StateService.class).settledView();
  }

  private void announce(List<Group> groups) {
    View next = next(groups);
    if (next.horizon().passed() > view.horizon().passed()) {
      simulation.count("horizons");
      listed.clear();
      givenUp.clear();
    }
    List<NodeId> awaited = List.copyOf(listed);
    view = next;
    simulation.note("view " + next.number(), groups.stream().map(Group::seats).toList());
    for (SimulatedNode node : simulation.nodes()) {
      if (next.holds(node.id())) {
        simulation.after(
            Duration.ofMillis(simulation.random().nextInt(1, 500)),
            () -> node.execute(() -> publish(node, next, awaited)));
      }
    }
  }

  private void publish(SimulatedNode node, View next, List<NodeId> awaited) {
    if (next.number() > published.getOrDefault(node.id(), 0L)) {
      published.put(node.id(), next.number());
      node.part(StateService.class).handover().onAwaited(awaited, List.of());
      node.publish(next);
    }
  }
}
