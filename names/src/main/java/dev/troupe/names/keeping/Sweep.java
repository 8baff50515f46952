package dev.troupe.names.keeping;

import dev.troupe.names.site.Backlog;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartBudget;
import java.util.Iterator;

/**
 * Gives up every process of a kind that has passed its limit for all. It takes one at a time, since
 * to end them all in one step would cost this node its leases. One that fails before its turn is
 * given up at once.
 */
final class Sweep implements Backlog.Job {
  private final Keeper keeper;
  private final Kind kind;
  private final Reason reason;
  private final long began;
  private final Iterator<Ward> wards;

  Sweep(Keeper keeper, Kind kind, Reason reason) {
    this.keeper = keeper;
    this.kind = kind;
    this.reason = reason;
    began = keeper.site.now();
    wards = keeper.wards(kind).filter(Sweep::isUp).toList().iterator();
  }

  void start() {
    kind.sweep = this;
    goOn();
  }

  @Override
  public void begin(Backlog.Slot slot) {
    Ward ward = wards.next();
    // One that has been given up since, and started by hand, is not given up twice.
    if (isUp(ward) && !ward.wasGivenUpSince(began)) {
      ward.giveUp(reason);
    }
    slot.free();
    goOn();
  }

  private void goOn() {
    if (wards.hasNext()) {
      keeper.givingUp.add(this);
    } else {
      kind.sweep = null;
      kind.budget = new RestartBudget(kind.options.limitForAll());
    }
  }

  private static boolean isUp(Ward ward) {
    return ward.isRunning() || ward.phase instanceof Restart;
  }
}
