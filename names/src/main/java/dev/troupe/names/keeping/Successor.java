package dev.troupe.names.keeping;

import dev.troupe.names.lock.Hold;
import dev.troupe.names.resource.Resource;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The next activation of an entity on this node. It has a pid and a mailbox, and does not run yet.
 *
 * <p>Invariant: it starts after its predecessor has died, and only if nobody else has held the name
 * in between. Otherwise it dies, which signals the loss of its mail.
 */
final class Successor implements Succession {
  private final Ward ward;
  private final Set<NodeId> senders = new LinkedHashSet<>(0);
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

  /** That node has been given its pid, and is to hold heavy senders back until the start. */
  void onOfferedTo(NodeId node) {
    senders.add(node);
    ward.keeper.site.tell(node, new Question.Unstarted(ward.name(), true));
  }

  Worker start(Hold hold, @Nullable Resource resource) {
    Worker worker = worker();
    next.start(hold, resource);
    senders.forEach(
        node -> ward.keeper.site.tell(node, new Question.Unstarted(ward.name(), false)));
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
