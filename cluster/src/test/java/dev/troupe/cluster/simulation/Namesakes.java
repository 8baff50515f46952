package dev.troupe.cluster.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/**
 * Does what an orchestrator does when it loses sight of machines: it starts their nodes again
 * elsewhere, while the originals run on beyond the cut. They are ended some time after the heal.
 */
final class Namesakes {
  /** Other nodes know the first machines by address, as seeds. */
  private static final int FIXED_ADDRESSES = 3;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final UnaryOperator<Duration> beforeTheEnd;

  /** {@code beforeTheEnd} shortens a time that would outlast the faults. */
  Namesakes(Simulation simulation, UnaryOperator<Duration> beforeTheEnd) {
    this.simulation = simulation;
    this.random = simulation.random();
    this.beforeTheEnd = beforeTheEnd;
  }

  /** Cuts off the first few of the machines, and replaces some of those. */
  void strike(List<Machine> machines) {
    int size = Math.clamp(machines.size() / 2 + random.nextInt(-1, 3), 1, machines.size() - 1);
    List<Machine> side = machines.subList(0, size);
    Network.Damage cut = simulation.network().isolate(side.toArray(Machine[]::new));
    long lasting = beforeTheEnd.apply(Duration.ofSeconds(random.nextInt(8, 40))).toNanos();
    var originals = new ArrayList<Machine>();
    for (Machine machine : side.subList(0, random.nextBoolean() ? 1 : random.nextInt(size) + 1)) {
      Duration delay = Duration.ofNanos((long) (random.nextDouble() * lasting / 3));
      simulation.after(delay, () -> replace(machine, originals));
    }
    simulation.after(Duration.ofNanos(lasting), cut::heal);
    simulation.after(
        beforeTheEnd.apply(Duration.ofNanos(lasting).plusMillis(random.nextInt(8_000))),
        () -> originals.forEach(Machine::retire));
  }

  private void replace(Machine original, List<Machine> originals) {
    if (original.isRetired()
        || !isMember(original)
        // With every disk gone there would be no cluster left to recover.
        || simulation.machines().stream().filter(Namesakes::isMember).count() < 2
        || !simulation.scenario().mayReplace(original)) {
      return;
    }
    boolean mayMove = simulation.machines().indexOf(original) >= FIXED_ADDRESSES;
    Machine successor = simulation.replace(original);
    originals.add(original);
    if (random.nextBoolean()) {
      successor.restoreSnapshotOf(original);
      simulation.count("namesakes with a snapshot");
    } else {
      simulation.count("namesakes with an empty disk");
    }
    if (mayMove && random.nextBoolean()) {
      successor.changeAddress();
    }
    successor.start();
  }

  private static boolean isMember(Machine machine) {
    return machine.isRunning() && machine.node().view().isPresent();
  }
}
