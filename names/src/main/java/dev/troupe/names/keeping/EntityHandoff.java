package dev.troupe.names.keeping;

import dev.troupe.names.rpc.Asker;
import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.names.wire.NamesAnswer.Plain;
import dev.troupe.names.wire.NamesQuestion;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import org.jspecify.annotations.Nullable;

/**
 * The old node's side of a move in which the {@link Successor} takes mail on the next owner.
 *
 * <p>Each node keeps one question open with the other, and so hears when their stream ends. This
 * one asks {@link NamesQuestion.Expect}. The next owner makes the successor and asks {@link
 * NamesQuestion.AwaitName}, and from then on senders are sent there. The next owner is answered
 * once the name is reserved for it, or lost. Its own answer ends the hand-over.
 */
final class EntityHandoff implements Succession {
  final NodeId nextOwner;
  private final Activation activation;

  /** Null until the next owner has made the successor. */
  private @Nullable Asker ready;

  /** The number of the successor's pid, once it is ready. It is 0 if that inherits nothing. */
  long successor;

  boolean isNextOwnerClosing;

  private Runnable whenSettled = () -> {};

  EntityHandoff(Activation activation, NodeId nextOwner) {
    this.activation = activation;
    this.nextOwner = nextOwner;
  }

  /** {@code then} runs when the next owner needs nothing more from this node. */
  void begin(Runnable then) {
    activation.entityHost.rpc.ask(
        nextOwner,
        new NamesQuestion.Expect(activation.name()),
        _ -> {
          if (activation.succession == this) { // The next owner has refused, or is lost.
            callOff();
          }
          then.run();
        });
    watchTheNextOwner();
  }

  boolean isReady() {
    return ready != null;
  }

  /** Runs a task once the next owner is ready, or is none any more. */
  void whenSettled(Runnable task) {
    whenSettled = task;
  }

  /** Takes the next owner's question, or returns false if it belongs to an earlier hand-over. */
  boolean onReady(Asker asker, long successor) {
    if (ready != null || !asker.node().equals(nextOwner)) {
      return false;
    }
    ready = asker;
    this.successor = successor;
    activation.serve();
    whenSettled.run();
    return true;
  }

  /** The name has been released. Unless it is reserved, another node may run the entity next. */
  void complete(boolean isReserved) {
    tellNextOwner(isReserved ? Plain.YES : Plain.NO);
  }

  @Override
  public @Nullable NamesAnswer forSenders() {
    return isReady() ? new NamesAnswer.Elsewhere(nextOwner) : null;
  }

  @Override
  public void abandon(Reason reason) {
    tellNextOwner(Plain.NO);
  }

  /** Senders wait until the next owner is ready, so it must stay a host that would be chosen. */
  private void watchTheNextOwner() {
    if (activation.succession != this || isReady()) {
      return;
    }
    if (activation.entityHost.hostSelector.hosts(nextOwner, activation.kind.name)) {
      activation.entityHost.rpc.afterAbout(
          NamesTiming.SUCCESSOR.toNanos(), this::watchTheNextOwner);
    } else {
      callOff();
    }
  }

  private void callOff() {
    activation.entityHost.successions.abandon(activation, Reason.NO_CONNECTION);
    whenSettled.run();
  }

  private void tellNextOwner(Plain answer) {
    if (ready != null) {
      ready.reply(answer);
    }
  }
}
