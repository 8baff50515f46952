package dev.troupe.cluster.simulation;

import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Runs a node's steps in order, each a little late. The threads of one node are not in step with
 * each other, and after a pause any of them may wake first.
 */
final class SimulatedThread {
  private static final int USUAL_DELAY_NANOS = 20_000;
  private static final int RARE_DELAY_NANOS = 5_000_000;

  private final Simulation simulation;
  private final SimulatedNode node;
  private final ArrayDeque<Runnable> steps = new ArrayDeque<>();
  private boolean due;
  private long heldUntil;

  SimulatedThread(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
  }

  void execute(Runnable step) {
    if (!node.isRunning()) {
      return;
    }
    steps.add(step);
    if (!due) {
      due = true;
      wake();
    }
  }

  void holdUp(Duration duration) {
    heldUntil = simulation.now() + duration.toNanos();
  }

  private long standstillLeft() {
    return Math.max(node.pauseLeft(), heldUntil - simulation.now());
  }

  private void wake() {
    var random = simulation.random();
    int delay = random.nextInt(random.nextInt(100) == 0 ? RARE_DELAY_NANOS : USUAL_DELAY_NANOS);
    simulation.timeline.after(standstillLeft() + delay, this::runNext);
  }

  private void runNext() {
    if (!node.isRunning()) {
      steps.clear();
    } else if (standstillLeft() > 0) {
      wake();
    } else {
      steps.remove().run();
      due = !steps.isEmpty();
      if (due) {
        simulation.timeline.after(simulation.random().nextInt(2_000), this::runNext);
      }
    }
  }
}
