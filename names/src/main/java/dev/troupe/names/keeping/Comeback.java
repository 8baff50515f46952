package dev.troupe.names.keeping;

import dev.troupe.names.site.Asker;
import dev.troupe.process.Reason;

/**
 * Decides whether a kept process runs again on this node while the last sends of a {@code dead} run
 * are still waiting. It then sends behind them ({@link Predecessors}).
 *
 * <p>One that has crashed does so at once, and one that has ended or was stopped does so if it is
 * wanted, since that would start it anyway. A move is put off only if the receiver of those sends
 * may be waiting for the successor, since neither would then get any further.
 */
record Comeback(Ward ward, Worker dead) {
  void consider(Reason reason) {
    boolean mayBeCycle =
        ward.waitingSenders().stream().map(Asker::node).anyMatch(dead::lastSendsMayWaitFor);
    if (!holdsTheNameUp()
        || ward.succession instanceof HandOver
        || (dead.hasQueuedLastSends() && !mayBeCycle)) {
      return;
    }
    boolean loss = dead.diedOfLoss(reason);
    Phase phase = ward.phase;
    if (ward.isRunning() && (!reason.isOrderly() || loss)) {
      ward.keeper.predecessors.add(ward.name(), dead);
      ward.onDeath(reason, loss);
    } else if (ward.succession != null
        || (phase instanceof Passivation && ward.hasWaitingSenders())) {
      runAgain();
    } else if (!(phase instanceof Departure departure) || departure.mayGiveWay(mayBeCycle)) {
      // A sender that has given up must not undo a stop.
      for (Asker sender : ward.waitingSenders()) {
        sender.isStillWaiting(
            waiting -> {
              if (waiting && ward.phase == phase && holdsTheNameUp()) {
                runAgain();
              }
            });
      }
    }
  }

  /** It is the last run, or an earlier one that a departure is waiting for. */
  private boolean holdsTheNameUp() {
    return ward.worker() == dead
        || (ward.phase instanceof Departure departure
            && departure.awaitsTransit()
            && ward.keeper.predecessors.of(ward.name()).contains(dead));
  }

  private void runAgain() {
    Keeper keeper = ward.keeper;
    if (keeper.isClosing()
        || ward.succession instanceof HandOver
        || !keeper.directory.holds(ward)) {
      return;
    }
    if (ward.worker() == dead) {
      keeper.predecessors.add(ward.name(), dead);
    }
    if (ward.phase instanceof Departure departure) {
      ward.phase = Phase.Simple.RUNNING;
      departure.giveWay();
    }
    ward.runAgain();
  }
}
