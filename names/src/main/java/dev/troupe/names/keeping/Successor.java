package dev.troupe.names.keeping;

import dev.troupe.names.lock.Hold;
import dev.troupe.names.resource.Resource;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesQuestion;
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
  private final Activation activation;
  private final Set<NodeId> senders = new LinkedHashSet<>(0);
  private EntityProcess.Unstarted next;

  /** False while it is not sure to be wanted, so that senders keep their mail. */
  boolean isOffered = true;

  /** The node of the run before it, if that is another. */
  @Nullable NodeId origin;

  /** How much of this node's mailboxes is set aside for what it inherits. */
  long roomSetAside;

  Successor(Activation activation) {
    this.activation = activation;
    next = activation.kind.factory.prepare(activation.name());
  }

  /** Its process. One that has been killed is replaced, as it would be if it had been running. */
  private EntityProcess worker() {
    if (!next.worker().isAlive()) {
      next = activation.kind.factory.prepare(activation.name());
    }
    return next.worker();
  }

  long roomOnItsNode() {
    return worker().roomOnItsNode();
  }

  long number() {
    return worker().number();
  }

  /** That node has been given its pid, and is to hold heavy senders back until the start. */
  void onOfferedTo(NodeId node) {
    senders.add(node);
    activation.entityHost.rpc.tell(node, new NamesQuestion.Unstarted(activation.name(), true));
  }

  EntityProcess start(Hold hold, @Nullable Resource resource) {
    EntityProcess worker = worker();
    next.start(hold, resource);
    senders.forEach(
        node ->
            activation.entityHost.rpc.tell(
                node, new NamesQuestion.Unstarted(activation.name(), false)));
    return worker;
  }

  @Override
  public @Nullable NamesAnswer forSenders() {
    return isOffered ? new NamesAnswer.Here(number()) : null;
  }

  @Override
  public void abandon(Reason reason) {
    if (reason == Reason.NO_CONNECTION) {
      next.worker().blameTheMove();
    }
    next.worker().evict(reason);
  }
}
