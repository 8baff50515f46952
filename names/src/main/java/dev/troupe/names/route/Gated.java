package dev.troupe.names.route;

import java.util.function.BooleanSupplier;

/**
 * An object whose monitor the thread of the names shares with any number of processes. That thread
 * renews the leases, and must not queue behind virtual threads, each of which has to be scheduled
 * in its turn. So processes queue at a gate, as for a {@link
 * dev.troupe.process.schedule.GatedLock}, and only the first goes on to the monitor.
 */
abstract class Gated {
  private final Object gate = new Object();

  /** Runs a section that takes the monitor, and does not wait for anything else. */
  final boolean getInTurn(BooleanSupplier section) {
    if (!Thread.currentThread().isVirtual() || Thread.holdsLock(this)) {
      return section.getAsBoolean();
    }
    synchronized (gate) {
      return section.getAsBoolean();
    }
  }

  /** The same, without a result. */
  final void runInTurn(Runnable section) {
    var _ =
        getInTurn(
            () -> {
              section.run();
              return true;
            });
  }
}
