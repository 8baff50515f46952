package dev.troupe.names.simulation.node;

import dev.troupe.cluster.simulation.Machine;
import dev.troupe.cluster.simulation.Simulation;
import java.time.Duration;
import java.util.List;

/** Faults that aim at the two nodes of one move, while its successor has mail. One at a time. */
final class MoveFaults {
  private final Simulation simulation;
  private Runnable repair = () -> {};
  private boolean isBusy;
  private boolean ended;

  MoveFaults(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Strikes at some time in the next two seconds, and repairs that a few seconds later. */
  void aimAt(Machine origin, Machine nextOwner) {
    if (!isBusy && origin != nextOwner) {
      isBusy = true;
      simulation.after(upTo(2_000), () -> strike(origin, nextOwner));
    }
  }

  /** Repairs the present fault, and makes no more. */
  void end() {
    ended = true;
    repair();
  }

  private void strike(Machine origin, Machine nextOwner) {
    if (ended) {
      return;
    }
    var network = simulation.network();
    Machine victim = simulation.random().nextBoolean() ? nextOwner : origin;
    simulation.count(victim == nextOwner ? "faults of an heir" : "faults of a mover's node");
    switch (simulation.random().nextInt(4)) {
      case 0 -> repair = network.cut(List.of(List.of(origin), List.of(nextOwner)))::heal;
      case 1 -> repair = network.isolate(victim)::heal;
      case 2 -> {
        if (victim.isRunning() && !victim.node().isPaused()) {
          victim.node().pause(upTo(6_000));
        }
      }
      default -> crash(victim);
    }
    simulation.after(
        upTo(8_000),
        () -> {
          repair();
          isBusy = false;
        });
  }

  private void crash(Machine victim) {
    if (victim.isRunning() && !victim.isReplaced()) {
      victim.crash();
      repair =
          () -> {
            if (!victim.isRunning() && !victim.isRetired() && !victim.isReplaced()) {
              victim.start();
            }
          };
    }
  }

  private void repair() {
    repair.run();
    repair = () -> {};
  }

  private Duration upTo(int millis) {
    return Duration.ofMillis(simulation.random().nextInt(1, millis));
  }
}
