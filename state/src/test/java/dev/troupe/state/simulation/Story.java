package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Network.Damage;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.state.State;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A simulated cluster at rest, for a test to do things to. */
final class Story {
  final Simulation simulation;
  final Seating seating;
  private final StateCluster cluster;

  Story(long seed, int nodes) {
    this(seed, nodes, StateCluster.SHARDS);
  }

  Story(long seed, int nodes, int shards) {
    simulation = new Simulation(seed);
    seating = new Seating(simulation, shards);
    cluster = new StateCluster(simulation, Group.HOMES, seating);
    simulation.start(cluster, nodes);
    awaitRest();
  }

  void awaitRest() {
    simulation.runFor(Duration.ofSeconds(1));
    simulation.runUntilPasses(Duration.ofSeconds(60), cluster::checkProgress);
  }

  State on(int machine) {
    return on(simulation.machine(machine));
  }

  State on(Machine machine) {
    return StateCluster.state(machine.node());
  }

  List<Machine> homes(String key) {
    return on(simulation.nodes().getFirst().machine()).homes(key).stream()
        .map(simulation::machine)
        .toList();
  }

  List<Machine> others(String key) {
    return simulation.machines().stream().filter(m -> !homes(key).contains(m)).toList();
  }

  Damage isolate(List<Machine> side) {
    return simulation.network().isolate(side.toArray(Machine[]::new));
  }

  /** Those machines lose their disks all at once, and then the cut ends. */
  void loseDisksAndHeal(List<Machine> machines, Damage cut) {
    machines.forEach(Machine::crash);
    machines.forEach(Machine::emptyDisk);
    machines.forEach(Machine::start);
    cut.heal();
    awaitRest();
  }

  <T> T await(CompletableFuture<T> future) {
    simulation.runUntil(Duration.ofSeconds(60), future::isDone);
    return future.join();
  }

  void pass(int millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }
}
