package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Cuts that some checks need, and that random faults bring too seldom. While one link is cut, a
 * home gets a writer's rows by repair alone. While the cluster is split, writes on the two sides
 * are known to be concurrent.
 */
final class LastingFaults {
  /** Time for the streams to end, and then for a deadline or a write's timeout to pass. */
  private static final Duration LINK_CUT = Duration.ofSeconds(12);

  private static final Duration SPLIT = Duration.ofSeconds(7);

  /** How long {@link #startAlone} takes. */
  static final Duration ALONE = LINK_CUT.plus(SPLIT);

  private final Clients clients;
  private final Simulation simulation;
  private final ContestedWorkload contested;
  private final Deadlines deadlines;
  private final List<Damage> damage = new ArrayList<>();
  private boolean ended;

  LastingFaults(Clients clients, ContestedWorkload contested, Deadlines deadlines) {
    this.deadlines = deadlines;
    this.clients = clients;
    this.contested = contested;
    simulation = clients.simulation;
  }

  /**
   * Makes one of each among the random faults. More would leave the other checks too little calm.
   */
  void start() {
    simulation.after(inTheFirstMinute(), () -> whenLinked(this::cutLink));
    simulation.after(inTheFirstMinute(), () -> whenLinked(this::split));
  }

  /** Makes one after the other, when there is no other fault. */
  void startAlone() {
    cutLink();
    simulation.after(LINK_CUT, this::split);
  }

  /** Cuts some machines off from all others. */
  Damage split(List<Machine> side) {
    long from = simulation.now();
    Damage cut = simulation.network().isolate(side.toArray(Machine[]::new));
    List<SimulatedNode> nodes = simulation.shuffled(simulation.nodes());
    nodes.stream()
        .filter(node -> side.contains(node.machine()))
        .findFirst()
        .ifPresent(
            one ->
                nodes.stream()
                    .filter(node -> !side.contains(node.machine()))
                    .findFirst()
                    .ifPresent(other -> contested.onSplit(one, other)));
    return untilTheEnd(cut, () -> clients.causality.onSplitEnded(side, from));
  }

  /** Heals all cuts, and calls off those that are waiting. */
  void end() {
    ended = true;
    List.copyOf(damage).forEach(Damage::heal);
  }

  private Duration inTheFirstMinute() {
    return Duration.ofMillis(simulation.random().nextInt(60_000));
  }

  /** Waits for three nodes that are well and linked, since there is nothing to show without. */
  private void whenLinked(Runnable fault) {
    if (ended) {
      return;
    }
    List<SimulatedNode> nodes = simulation.nodes();
    long linked =
        nodes.stream()
            .filter(one -> nodes.stream().filter(other -> areLinked(one, other)).count() >= 3)
            .count();
    if (linked >= 3) {
      fault.run();
    } else {
      simulation.after(Duration.ofMillis(500), () -> whenLinked(fault));
    }
  }

  private boolean areLinked(SimulatedNode one, SimulatedNode other) {
    return clients.health.linkedSince(one, other) != Health.NEVER;
  }

  private void cutLink() {
    List<Machine> ends = simulation.shuffled(simulation.machines());
    simulation.count("links cut");
    Damage cut = simulation.network().cut(List.of(ends.subList(0, 1), ends.subList(1, 2)));
    simulation.after(LINK_CUT, untilTheEnd(cut, () -> {})::heal);
    for (long at = 0; at < LINK_CUT.toMillis(); at += 200) {
      Machine writer = ends.get(simulation.random().nextInt(2));
      simulation.after(Duration.ofMillis(at), () -> writeOn(writer));
    }
  }

  private void writeOn(Machine machine) {
    if (machine.isRunning() && !damage.isEmpty()) {
      SimulatedNode node = machine.node();
      node.execute(() -> deadlines.act(node));
    }
  }

  private void split() {
    List<Machine> machines = simulation.shuffled(simulation.machines());
    simulation.count("splits");
    simulation.after(SPLIT, split(machines.subList(0, machines.size() / 2))::heal);
  }

  /** A cut that {@link #end} heals too. */
  private Damage untilTheEnd(Damage cut, Runnable onHealed) {
    var once =
        new Damage() {
          @Override
          public void heal() {
            if (damage.remove(this)) {
              cut.heal();
              onHealed.run();
            }
          }
        };
    damage.add(once);
    return once;
  }
}
