package dev.troupe.names.keeping;

import dev.troupe.names.rpc.JobBacklog;
import dev.troupe.process.Reason;
import dev.troupe.process.supervision.RestartBudget;
import java.util.Iterator;

/**
 * Gives up every process of a kind that has passed its limit for all. It takes one at a time, since
 * to end them all in one step would cost this node its leases. One that fails before its turn is
 * given up at once.
 */
final class KindSweep implements JobBacklog.Job {
  private final EntityHost entityHost;
  private final EntityKind kind;
  private final Reason reason;
  private final long began;
  private final Iterator<Activation> activations;

  KindSweep(EntityHost entityHost, EntityKind kind, Reason reason) {
    this.entityHost = entityHost;
    this.kind = kind;
    this.reason = reason;
    began = entityHost.rpc.now();
    activations = entityHost.activations(kind).filter(KindSweep::isUp).toList().iterator();
  }

  void start() {
    kind.sweep = this;
    goOn();
  }

  @Override
  public void begin(JobBacklog.Slot slot) {
    Activation activation = activations.next();
    // One that has been given up since, and started by hand, is not given up twice.
    if (isUp(activation) && !activation.wasGivenUpSince(began)) {
      activation.giveUp(reason);
    }
    slot.free();
    goOn();
  }

  private void goOn() {
    if (activations.hasNext()) {
      entityHost.givingUp.add(this);
    } else {
      kind.sweep = null;
      kind.budget = new RestartBudget(kind.options.limitForAll());
    }
  }

  private static boolean isUp(Activation activation) {
    return activation.isRunning() || activation.phase instanceof EntityRestart;
  }
}
