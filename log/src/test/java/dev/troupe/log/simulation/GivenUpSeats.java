package dev.troupe.log.simulation;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import dev.troupe.cluster.simulation.membership.MembershipScenario;
import dev.troupe.cluster.view.Group;
import java.time.Duration;
import java.util.List;

/**
 * Three nodes commit while two are cut off. One of the three is then destroyed and declared down,
 * so its groups shrink at once, and the other two are slow. One of those loses its disk as well,
 * and the last has the only copy of some commits.
 */
final class GivenUpSeats {
  private static final Duration SLOW_FOR = Duration.ofSeconds(20);

  private final Simulation simulation;
  private final MembershipScenario membership;
  private boolean healed;

  GivenUpSeats(Simulation simulation, MembershipScenario membership) {
    this.simulation = simulation;
    this.membership = membership;
  }

  /** It happens once. */
  void start() {
    after(5_000, 15_000, this::cutTwoOff);
  }

  void onHealed() {
    healed = true;
  }

  private void cutTwoOff() {
    List<Machine> all = simulation.shuffled(simulation.machines());
    if (all.size() >= Group.SEATS) {
      var cut = simulation.network().isolate(all.get(3), all.get(4));
      simulation.after(
          Duration.ofMillis(simulation.random().nextInt(500, 5_000)),
          () -> {
            giveUp(all.get(0), all.subList(1, 3));
            cut.heal();
          });
    }
  }

  private void giveUp(Machine dead, List<Machine> slow) {
    boolean isFounded = membership.history().newest().isPresent();
    if (!healed && isFounded && membership.mayLoseDisk(dead)) {
      membership.destroy(dead);
      for (Machine machine : slow) {
        if (machine.isRunning()) {
          for (Lag<?> lag : Lags.of(machine.node()).both()) {
            lag.execute(() -> lag.holdViews(SLOW_FOR));
          }
        }
      }
      after(1_000, 12_000, () -> empty(slow.getFirst()));
    }
  }

  private void empty(Machine machine) {
    if (machine.isRunning() && membership.mayLoseDisk(machine)) {
      simulation.count("disks lost after a seat was given up");
      machine.kill();
      machine.emptyDisk();
      machine.start();
    }
  }

  private void after(int leastMillis, int mostMillis, Runnable fault) {
    simulation.after(
        Duration.ofMillis(simulation.random().nextInt(leastMillis, mostMillis)),
        () -> {
          if (!healed) {
            fault.run();
          }
        });
  }
}
