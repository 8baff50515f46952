package dev.troupe.names.keeping;

import dev.troupe.names.site.Asker;
import dev.troupe.names.site.Timeouts;
import dev.troupe.names.wire.Answer;
import dev.troupe.names.wire.Answer.Plain;
import dev.troupe.names.wire.Question;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import org.jspecify.annotations.Nullable;

/**
 * The old node's side of a move in which the {@link Successor} takes mail on the heir.
 *
 * <p>Each node keeps one question open with the other, and so hears when their stream ends. This
 * one asks {@link Question.Expect}. The heir makes the successor and asks {@link
 * Question.AwaitName}, and from then on senders are sent there. The heir is answered once the name
 * is reserved for it, or lost. Its own answer ends the hand-over.
 */
final class HandOver implements Succession {
  final NodeId heir;
  private final Ward ward;

  /** Null until the heir has made the successor. */
  private @Nullable Asker ready;

  private Runnable whenSettled = () -> {};

  HandOver(Ward ward, NodeId heir) {
    this.ward = ward;
    this.heir = heir;
  }

  /** {@code then} runs when the heir needs nothing more from this node. */
  void begin(Runnable then) {
    ward.keeper.site.ask(
        heir,
        new Question.Expect(ward.name()),
        _ -> {
          if (ward.succession == this) { // The heir has refused, or is lost.
            callOff();
          }
          then.run();
        });
    watchTheHeir();
  }

  boolean isReady() {
    return ready != null;
  }

  /** Runs a task once the heir is ready, or is none any more. */
  void whenSettled(Runnable task) {
    whenSettled = task;
  }

  /** Takes the heir's question, or returns false if it belongs to an earlier hand-over. */
  boolean onReady(Asker asker) {
    if (ready != null || !asker.node().equals(heir)) {
      return false;
    }
    ready = asker;
    ward.serve();
    whenSettled.run();
    return true;
  }

  /** The name has been released. Unless it is reserved, another node may run the entity next. */
  void complete(boolean isReserved) {
    tellHeir(isReserved ? Plain.YES : Plain.NO);
  }

  @Override
  public @Nullable Answer forSenders() {
    return isReady() ? new Answer.Elsewhere(heir) : null;
  }

  @Override
  public void abandon(Reason reason) {
    tellHeir(Plain.NO);
  }

  /** Senders wait until the heir is ready, so it must stay a host that would be chosen. */
  private void watchTheHeir() {
    if (ward.succession != this || isReady()) {
      return;
    }
    if (ward.keeper.market.hosts(heir, ward.kind.name)) {
      ward.keeper.site.afterAbout(Timeouts.SUCCESSOR.toNanos(), this::watchTheHeir);
    } else {
      callOff();
    }
  }

  private void callOff() {
    ward.keeper.successions.abandon(ward, Reason.NO_CONNECTION);
    whenSettled.run();
  }

  private void tellHeir(Plain answer) {
    if (ready != null) {
      ready.reply(answer);
    }
  }
}
