package dev.troupe.names.keeping;

import dev.troupe.process.Reason;
import dev.troupe.process.runtime.StopRequest;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Lets an idle process stop without losing a message that was sent by name. The senders are
 * recalled first, and only then does the process see whether it is still idle. Anyone who asks for
 * it before that calls the passivation off.
 */
final class Passivation implements Phase {
  private final Ward ward;
  private final Worker worker;
  private final StopRequest request;

  /** With no reason {@code ifUnused}, only the process's own {@code onIdle} can stop it. */
  Passivation(Ward ward, Worker worker, @Nullable Reason ifUnused) {
    this.ward = ward;
    this.worker = worker;
    request = worker.stopIfIdle(ifUnused, this::onAlive);
  }

  void start() {
    ward.keeper.aliases.recall(ward, () -> worker.afterArrivals(request::submit));
  }

  /** Returns false if the process is deciding just now, or has stopped. */
  boolean callOff() {
    return request.withdraw();
  }

  private void onAlive(Optional<Reason> stopsLater) {
    ward.onNotPassivated(this, stopsLater.orElse(null));
  }
}
