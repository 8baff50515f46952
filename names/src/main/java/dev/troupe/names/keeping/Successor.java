package dev.troupe.names.keeping;

import dev.troupe.names.lock.Hold;
import dev.troupe.names.resource.Resource;
import dev.troupe.names.wire.Answer;
import dev.troupe.process.Reason;
import org.jspecify.annotations.Nullable;

/**
 * The next activation of an entity on this node. It has a pid and a mailbox, and does not run yet.
 *
 * <p>Invariant: it starts after its predecessor has died, and only if nobody else has held the name
 * in between. Otherwise it dies, which signals the loss of its mail.
 */
final class Successor implements Succession {
  private final Ward ward;
  private Worker.Unstarted next;

  Successor(Ward ward) {
    this.ward = ward;
    next = ward.kind.factory.prepare(ward.name());
  }

  /** Its process. One that has been killed is replaced, as it would be if it had been running. */
  private Worker worker() {
    if (!next.worker().isAlive()) {
      next = ward.kind.factory.prepare(ward.name());
    }
    return next.worker();
  }

  Worker start(Hold hold, @Nullable Resource resource) {
    Worker worker = worker();
    next.start(hold, resource);
    return worker;
  }

  @Override
  public Answer forSenders() {
    return new Answer.Here(worker().number());
  }

  @Override
  public void abandon(Reason reason) {
    if (reason == Reason.NO_CONNECTION) {
      next.worker().blameTheMove();
    }
    next.worker().evict(reason);
  }
}
