package dev.troupe.names.keeping;

import dev.troupe.names.rpc.NamesTiming;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.IdleRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The one try that lets an idle process stop without losing a message that was sent by name. The
 * senders are recalled first, and only then does the process see whether it is still idle. Anyone
 * who asks for it before that calls the try off. So does one who has waited for its {@code onIdle}
 * for {@link NamesTiming#TRY}.
 */
final class Passivation implements Phase {
  private final Activation activation;
  private final EntityProcess worker;
  private final IdleRequest request;
  private boolean hasWaitingSender;

  /** With no reason {@code ifUnused}, only the process's own {@code onIdle} can stop it. */
  Passivation(Activation activation, EntityProcess worker, @Nullable Reason ifUnused) {
    this.activation = activation;
    this.worker = worker;
    request = worker.stopIfIdle(ifUnused, this::onAlive);
  }

  void start() {
    activation.entityHost.aliases.recall(activation, () -> worker.afterArrivals(request::submit));
  }

  @Override
  public boolean isCommitted() {
    return request.isAccepted();
  }

  /** Returns false if the process is stopping. */
  boolean callOff() {
    return request.withdraw();
  }

  @Override
  public void onSenderWaits() {
    if (request.withdrawIfUnseen()) {
      onAlive(Optional.empty());
    } else if (!hasWaitingSender) {
      hasWaitingSender = true;
      activation.entityHost.rpc.after(NamesTiming.TRY, () -> onSenderOverdue(activation.phase));
    }
  }

  private void onSenderOverdue(Phase now) {
    if (now instanceof EntityDeparture departure) {
      departure.shutdown().callOffTry(); // The same sender may be waiting for that by now.
    } else if (callOff()) {
      onAlive(Optional.empty());
    } else {
      activation.entityHost.aliases.serve(activation);
    }
  }

  /** With a reason, the process has asked to stop, but has work to finish first. */
  private void onAlive(Optional<Reason> stopsLater) {
    if (activation.phase == this) {
      stopsLater.ifPresentOrElse(activation::retire, activation::stay);
    }
  }
}
