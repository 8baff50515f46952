package dev.troupe.cluster.simulation;

import dev.troupe.process.time.Clock;

/** The clock of one node's engine. Its alarms ring on a simulated thread of their own. */
final class SimulatedClock extends Clock {
  private final SimulatedNode node;
  private final SimulatedThread thread;
  private long wakeAt = Long.MAX_VALUE;

  SimulatedClock(Simulation simulation, SimulatedNode node) {
    super(1);
    this.node = node;
    thread = new SimulatedThread(simulation, node);
  }

  @Override
  public long now() {
    return node.nanoTime();
  }

  @Override
  protected void onAlarmSet(long deadline) {
    if (deadline < wakeAt) {
      wakeAt = deadline;
      node.clock.at(deadline, () -> thread.execute(() -> wake(deadline)));
    }
  }

  private void wake(long deadline) {
    if (deadline == wakeAt) {
      wakeAt = Long.MAX_VALUE;
      ringDue();
      onAlarmSet(nextDeadline());
    }
  }
}
