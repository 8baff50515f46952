package dev.troupe.cluster.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Draws overlapping faults until a given time, by which all of them have ended.
 *
 * <p>Each seed uses its own subset of the faults, at its own pace. With every kind always on, the
 * cluster would seldom get far enough for the rare sequences of any one kind.
 */
public final class RandomFaults {
  private static final int MOST_JOINS = 3;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Network network;
  private final List<Fault> kinds = new ArrayList<>();
  private final long end;
  private int joins;

  /** Chooses among the allowed faults, for so long from now. */
  public RandomFaults(Simulation simulation, Set<Fault> allowed, Duration duration) {
    this.simulation = simulation;
    random = simulation.random();
    network = simulation.network();
    end = simulation.now() + duration.toNanos();
    double share = random.nextDouble(0.3, 1.2);
    for (Fault fault : Fault.values()) {
      if (allowed.contains(fault) && random.nextDouble() < share) {
        kinds.add(fault);
      }
    }
  }

  /** They are drawn as time passes. */
  public void start() {
    if (kinds.isEmpty()) {
      return;
    }
    long gap = simulation.between(Duration.ofMillis(500), Duration.ofSeconds(8));
    simulation.every(Duration.ofNanos(gap), this::drawOne);
    if (kinds.contains(Fault.OLD_DISK)) {
      simulation.every(Duration.ofSeconds(2), () -> anyMachine().backUpDisk());
    }
  }

  private void drawOne() {
    if (simulation.now() < end && simulation.machines().size() > 1) {
      Fault fault = simulation.pick(kinds);
      inject(fault, simulation.shuffled(simulation.machines()));
      if (fault != Fault.OLD_DISK && fault != Fault.EMPTY_DISK) {
        simulation.count("fault " + fault);
      }
    }
  }

  private void inject(Fault fault, List<Machine> machines) {
    Machine one = machines.getFirst();
    int size = machines.size();
    int few = 1 + random.nextInt(Math.max(1, (size - 1) / 2));
    switch (fault) {
      case LOSS -> healLater(network.lose(random.nextInt(1, 30)));
      case DELAY -> healLater(network.delay(one, between(5, 1_500)));
      case RESET -> network.reset(one);
      case EVEN_CUT -> healLater(network.cut(split(machines, size / 2)));
      case UNEVEN_CUT -> healLater(network.cut(split(machines, few)));
      case THREE_WAY_CUT -> healLater(network.cut(thirds(machines)));
      case ONE_WAY_CUT -> cutOneWay(split(machines, random.nextInt(1, size)));
      case BRIDGED_CUT -> healLater(network.cut(split(machines.subList(1, size), few)));
      case PAUSE -> ifRunning(one, node -> node.pause(duration()));
      case CLOCK_DRIFT -> ifRunning(one, node -> node.clock.drift(random));
      case SLOW_DISK -> one.slowDisk(duration());
      case CRASH, OLD_DISK, EMPTY_DISK -> crash(one, duration());
      case CRASH_TWO -> machines.subList(0, 2).forEach(machine -> crash(machine, duration()));
      case CRASH_ALL -> machines.forEach(machine -> crash(machine, between(100, 5_000)));
      case QUICK_RESTART -> crash(one, between(1, 1_000));
      case NAMESAKE -> new Namesakes(simulation, this::beforeTheEnd).strike(machines);
      case JOIN -> join();
      case DRAIN -> ifRunning(one, simulation.scenario()::drain);
    }
  }

  private void crash(Machine machine, Duration downFor) {
    if (!machine.isRunning()) {
      return;
    }
    if (random.nextBoolean()) {
      machine.crash();
    } else {
      machine.kill();
    }
    simulation.after(beforeTheEnd(downFor), () -> restart(machine));
  }

  private void restart(Machine machine) {
    if (machine.isRetired() || machine.isRunning()) {
      return;
    }
    Fault disk = simulation.pick(List.of(Fault.OLD_DISK, Fault.EMPTY_DISK, Fault.CRASH));
    if (disk != Fault.CRASH && kinds.contains(disk) && simulation.scenario().mayLoseDisk(machine)) {
      simulation.count("fault " + disk);
      if (disk == Fault.OLD_DISK) {
        machine.restoreOldDisk();
      } else {
        machine.emptyDisk();
      }
    }
    machine.start();
  }

  private void join() {
    if (joins++ < MOST_JOINS) {
      simulation.join();
    }
  }

  private void cutOneWay(List<List<Machine>> sides) {
    healLater(network.cutOneWay(sides.getFirst(), sides.getLast()));
  }

  private void healLater(Network.Damage damage) {
    simulation.after(duration(), damage::heal);
  }

  /** Often near the timeouts of a few seconds, and sometimes long enough for groups to change. */
  private Duration duration() {
    return beforeTheEnd(
        switch (random.nextInt(10)) {
          case 0 -> between(20_000, 100_000);
          case 1, 2, 3 -> between(2_000, 4_000);
          default -> between(100, 20_000);
        });
  }

  private Duration beforeTheEnd(Duration duration) {
    return Duration.ofNanos(Math.min(duration.toNanos(), end - simulation.now()));
  }

  private Duration between(long leastMillis, long mostMillis) {
    return Duration.ofNanos(
        simulation.between(Duration.ofMillis(leastMillis), Duration.ofMillis(mostMillis)));
  }

  private Machine anyMachine() {
    return simulation.pick(simulation.machines());
  }

  private static void ifRunning(Machine machine, Consumer<SimulatedNode> action) {
    if (machine.isRunning()) {
      action.accept(machine.node());
    }
  }

  private static List<List<Machine>> split(List<Machine> machines, int at) {
    return List.of(machines.subList(0, at), machines.subList(at, machines.size()));
  }

  private static List<List<Machine>> thirds(List<Machine> machines) {
    int size = machines.size();
    return List.of(
        machines.subList(0, size / 3),
        machines.subList(size / 3, 2 * size / 3),
        machines.subList(2 * size / 3, size));
  }
}
