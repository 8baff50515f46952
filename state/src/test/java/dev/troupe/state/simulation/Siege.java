package dev.troupe.state.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.view.Group;
import dev.troupe.state.disk.MemoryStorage.Condition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * After each calm, a few blows to the seats of one shard. Some wait for the group's next step, and
 * the last is followed by a pause in which the survivors can answer wrongly.
 */
final class Siege {
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);
  private static final Duration FOR_A_STEP = Duration.ofSeconds(8);
  private static final int MOST_MACHINES = 7;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final Seats seats;
  private final Predicate<Machine> mayLoseDisk;
  private final List<Runnable> remedies = new ArrayList<>();
  private String key = "";
  private int blowsLeft;
  private boolean underWay;
  private boolean lifted;
  private long endedAt;

  Siege(Simulation simulation, Seats seats, Predicate<Machine> mayLoseDisk) {
    this.simulation = simulation;
    this.random = simulation.random();
    this.seats = seats;
    this.mayLoseDisk = mayLoseDisk;
  }

  boolean isUnderWay() {
    return underWay;
  }

  boolean isLifted() {
    return lifted;
  }

  /** A set in the shard under siege. */
  String key() {
    return key;
  }

  void beginIfCalmSince(long time) {
    if (!underWay && !lifted && time > endedAt) {
      underWay = true;
      key = simulation.pick(SetWorkload.KEYS);
      blowsLeft = random.nextInt(3, 10);
      simulation.count("sieges");
      simulation.note("siege of shard", seats.view().shardOf(key));
      strike();
    }
  }

  /** Mends everything, for good. */
  void lift() {
    lifted = true;
    end();
  }

  private void end() {
    List.copyOf(remedies).forEach(this::apply);
    underWay = false;
    endedAt = simulation.now();
  }

  private void strike() {
    if (lifted) {
      return;
    }
    Group group = group();
    List<String> targets = random.nextInt(4) == 0 ? group.places() : group.homes();
    Machine target = simulation.machine(simulation.pick(targets));
    if (target.isRetired()) {
      goOn(group);
    } else if (random.nextInt(8) == 0) {
      strand(target);
    } else {
      strike(target);
      goOn(group);
    }
  }

  private void goOn(Group group) {
    if (--blowsLeft == 0) {
      simulation.after(upTo(8_000), this::end);
    } else if (random.nextInt(4) == 0) {
      strikeAfterStep(group, simulation.now() + FOR_A_STEP.toNanos());
    } else {
      simulation.after(upTo(simulation.pick(List.of(50, 1_000, 4_000))), this::strike);
    }
  }

  private void strikeAfterStep(Group from, long deadline) {
    if (group().equals(from) && simulation.now() < deadline) {
      simulation.after(BETWEEN_LOOKS, () -> strikeAfterStep(from, deadline));
    } else {
      strike();
    }
  }

  private void strike(Machine target) {
    switch (random.nextInt(10)) {
      case 0, 1 -> crash(target);
      case 2, 3 -> replaceDisks(target);
      case 4 -> forAWhile(simulation.network().isolate(target)::heal);
      case 5, 6 -> split();
      case 7 -> harmDisk(target);
      case 8 -> moveSeats(target);
      default -> {
        target.slowDisk(upTo(5_000));
        simulation.pick(simulation.machines()).backUpDisk();
      }
    }
  }

  private void crash(Machine target) {
    if (target.isRunning()) {
      stop(target);
      forAWhile(() -> start(target));
    }
  }

  /** Often two at once, so that neither can be filled from the other. */
  private void replaceDisks(Machine target) {
    replaceDisk(target);
    if (random.nextBoolean()) {
      replaceDisk(simulation.machine(simulation.pick(group().homes())));
    }
  }

  private void replaceDisk(Machine target) {
    if (target.isRunning() && mayLoseDisk.test(target)) {
      simulation.count("disks replaced");
      stop(target);
      if (random.nextBoolean()) {
        target.emptyDisk();
      } else {
        target.restoreOldDisk();
      }
      target.start();
    }
  }

  private void moveSeats(Machine target) {
    if (simulation.machines().size() < MOST_MACHINES && random.nextBoolean()) {
      simulation.join();
    } else if (target.isRunning()) {
      seats.drain(target.node(), mayLoseDisk);
    }
  }

  private void split() {
    List<Machine> all = simulation.shuffled(simulation.machines());
    int at = (all.size() + random.nextInt(2)) / 2;
    var sides = List.of(all.subList(0, at), all.subList(at, all.size()));
    forAWhile(simulation.network().cut(sides)::heal);
  }

  /**
   * First it is alone. Then it is with all but the other homes, as their only witness, and then it
   * may lose its disk. The next blow waits for that.
   */
  private void strand(Machine target) {
    Runnable rejoin = simulation.network().isolate(target)::heal;
    remedies.add(rejoin);
    afterUpTo(
        8_000,
        () -> {
          group().homes().stream()
              .map(simulation::machine)
              .filter(home -> home != target)
              .forEach(home -> remedies.add(simulation.network().isolate(home)::heal));
          apply(rejoin);
          afterUpTo(
              6_000,
              () -> {
                replaceDisk(target);
                goOn(group());
              });
        });
  }

  private void afterUpTo(int millis, Runnable step) {
    simulation.after(
        upTo(millis),
        () -> {
          if (!lifted) {
            step.run();
          }
        });
  }

  private void harmDisk(Machine target) {
    var harm = simulation.pick(List.of(Condition.FULL, Condition.NOT_SYNCING, Condition.DAMAGED));
    if (harm != Condition.DAMAGED || mayLoseDisk.test(target)) {
      simulation.note("disk of " + target, harm);
      SimulatedStorage storage = SimulatedStorage.of(target);
      storage.become(harm);
      forAWhile(() -> storage.become(Condition.SOUND));
    }
  }

  private void stop(Machine machine) {
    if (random.nextBoolean()) {
      machine.crash();
    } else {
      machine.kill();
    }
  }

  private static void start(Machine machine) {
    if (!machine.isRunning() && !machine.isRetired()) {
      machine.start();
    }
  }

  /** Half of the harm lasts until the siege ends. */
  private void forAWhile(Runnable remedy) {
    remedies.add(remedy);
    if (random.nextBoolean()) {
      simulation.after(upTo(10_000), () -> apply(remedy));
    }
  }

  private void apply(Runnable remedy) {
    if (remedies.remove(remedy)) {
      remedy.run();
    }
  }

  private Group group() {
    return seats.view().group(seats.view().shardOf(key));
  }

  private Duration upTo(int millis) {
    return Duration.ofNanos(random.nextLong(millis * 1_000_000L));
  }
}
