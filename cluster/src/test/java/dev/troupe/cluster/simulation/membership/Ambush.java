package dev.troupe.cluster.simulation.membership;

import dev.troupe.cluster.protocol.Disk;
import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.SimulatedNode;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.View;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Faults that are timed by writes to disk and by new views. Every delicate moment of membership
 * lasts a few milliseconds around one, and faults drawn at random times almost never hit it.
 */
final class Ambush {
  private final Simulation simulation;
  private final RandomGenerator random;
  private final Predicate<Machine> mayLoseDisk;
  private double chance;

  Ambush(Simulation simulation, Predicate<Machine> mayLoseDisk) {
    this.simulation = simulation;
    this.random = simulation.random();
    this.mayLoseDisk = mayLoseDisk;
  }

  void begin() {
    chance = simulation.pick(List.of(0.0, 0.01, 0.03, 0.1));
  }

  void end() {
    chance = 0;
  }

  /** The node's disk, whose writes may spring a trap or fail. */
  Disk diskOf(SimulatedNode node) {
    return new Disk() {
      private long fullUntil = Long.MIN_VALUE;

      @Override
      public Optional<byte[]> read(String name) throws IOException {
        return node.disk().read(name);
      }

      @Override
      public void write(String name, byte[] content) throws IOException {
        if (random.nextDouble() < chance / 4) {
          simulation.count("ambush: full disk");
          fullUntil = simulation.now() + upTo(10_000).toNanos();
        }
        if (simulation.now() < fullUntil) {
          throw new IOException("no space left on device");
        }
        node.disk().write(name, content);
        if (random.nextDouble() < chance) {
          simulation.after(upTo(simulation.pick(List.of(1, 4, 10))), () -> strike(node.machine()));
        }
      }

      @Override
      public void overwrite(String name, byte[] content) throws IOException {
        try {
          write(name, content);
        } catch (IOException full) {
          if (read(name).filter(old -> old.length == content.length).isEmpty()) {
            throw full;
          }
          node.disk().write(name, content);
        }
      }
    };
  }

  /** The first node has begun to use a view, which few disks may hold yet. */
  void onNewView(Machine machine) {
    if (random.nextDouble() < 2 * chance) {
      simulation.after(Duration.ZERO, () -> strike(machine));
    }
  }

  private void strike(Machine machine) {
    if (machine.isRetired()) {
      return;
    }
    switch (random.nextInt(5)) {
      case 0 -> {
        simulation.count("ambush: crash");
        crash(machine);
      }
      case 1 -> {
        simulation.count("ambush: cut");
        simulation.after(upTo(12_000), simulation.network().isolate(machine)::heal);
      }
      case 2 -> {
        simulation.count("ambush: crash of half");
        simulation.machines().stream().filter(_ -> random.nextBoolean()).forEach(this::crash);
      }
      case 3 -> {
        simulation.count("ambush: amnesia");
        simulation.after(upTo(20), this::amnesia);
      }
      default -> {
        simulation.count("ambush: crash of all");
        simulation.machines().forEach(this::crash);
      }
    }
  }

  /** All crash. Of those that knew most, one is slow to return and the next lose their disks. */
  private void amnesia() {
    List<Machine> machines = new ArrayList<>(simulation.shuffled(simulation.machines()));
    machines.sort(Comparator.comparingLong(Ambush::viewOf).reversed());
    machines.stream().filter(Machine::isRunning).forEach(Machine::crash);
    Machine straggler = machines.removeFirst();
    simulation.after(upTo(20_000), () -> restart(straggler));
    machines.forEach(machine -> loseDisk(machine, machine::restoreOldDisk));
    machines.forEach(Machine::start);
  }

  private static long viewOf(Machine machine) {
    return machine.isRunning() ? machine.node().view().map(View::number).orElse(0L) : 0;
  }

  private void crash(Machine machine) {
    if (machine.isRunning()) {
      machine.crash();
      simulation.after(upTo(simulation.pick(List.of(100, 6_000))), () -> restart(machine));
    }
  }

  private void restart(Machine machine) {
    if (machine.isRunning() || machine.isRetired()) {
      return;
    }
    switch (random.nextInt(4)) {
      case 0 -> loseDisk(machine, machine::emptyDisk);
      case 1 -> loseDisk(machine, machine::restoreOldDisk);
      case 2 -> machine.backUpDisk();
      default -> {
        if (simulation.machines().indexOf(machine) >= MembershipScenario.SEEDS) {
          machine.changeAddress();
        }
      }
    }
    machine.start();
  }

  private void loseDisk(Machine machine, Runnable loss) {
    if (mayLoseDisk.test(machine)) {
      loss.run();
    }
  }

  private Duration upTo(int millis) {
    return Duration.ofNanos(random.nextLong(millis * 1_000_000L));
  }
}
