package dev.troupe.log.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Power cuts after which two disks have gone back by a moment, too little for anybody to notice,
 * and a third node starts long after the rest. That one has the only copy of some commits.
 */
final class LateNodes {
  private final Simulation simulation;
  private final Predicate<Machine> mayLoseDisk;
  private final List<Machine> late = new ArrayList<>();
  private boolean healed;

  LateNodes(Simulation simulation, Predicate<Machine> mayLoseDisk) {
    this.simulation = simulation;
    this.mayLoseDisk = mayLoseDisk;
  }

  /** A third of the seeds have them. */
  void start() {
    if (simulation.random().nextInt(3) == 0) {
      simulation.every(Duration.ofSeconds(40), this::takeSnapshots);
    }
  }

  void onHealed() {
    healed = true;
    List.copyOf(late).forEach(this::startLate);
  }

  private void takeSnapshots() {
    List<Machine> machines = simulation.shuffled(simulation.machines());
    if (machines.size() >= Group.HOMES) {
      List<Machine> old = machines.subList(0, 2);
      old.forEach(Machine::backUpDisk);
      simulation.after(millis(100, 4_000), () -> cutPower(old, machines.getLast()));
    }
  }

  private void cutPower(List<Machine> old, Machine straggler) {
    if (healed || !late.isEmpty() || !straggler.isRunning()) {
      return;
    }
    simulation.count("power cuts with a late node");
    List<Machine> running = simulation.machines().stream().filter(Machine::isRunning).toList();
    running.forEach(Machine::crash);
    for (Machine machine : running) {
      if (old.contains(machine) && mayLoseDisk.test(machine)) {
        simulation.count("disks rolled back beside a late node");
        machine.restoreOldDisk();
      }
    }
    running.stream().filter(machine -> machine != straggler).forEach(Machine::start);
    late.add(straggler);
    simulation.after(millis(15_000, 50_000), () -> startLate(straggler));
  }

  private void startLate(Machine machine) {
    if (late.remove(machine) && !machine.isRunning() && !machine.isRetired()) {
      machine.start();
    }
  }

  private Duration millis(int least, int most) {
    return Duration.ofMillis(simulation.random().nextInt(least, most));
  }
}
