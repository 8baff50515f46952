package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a process that is still idle its chance to stop, at a time when no message is on its way.
 * If its idle timeout is due, {@code onIdle} runs, and it or one of its callbacks decides.
 */
final class IdleStop extends PendingStop implements IdleRequest {
  private final @Nullable Reason ifUnused;
  private final Consumer<Optional<Reason>> ifAlive;
  private final int handledBefore;

  /** See {@link Stops#ifIdle}. */
  IdleStop(Process<?> process, @Nullable Reason ifUnused, Consumer<Optional<Reason>> ifAlive) {
    super(process);
    this.ifUnused = ifUnused;
    this.ifAlive = ifAlive;
    handledBefore = process.handled();
  }

  @Override
  void onReached() throws Exception {
    Agenda agenda = process.agenda();
    if (!see()) {
      agenda.retryIdle();
      return;
    }
    agenda.workTowards(this);
    if (agenda.isIdleDue()) {
      agenda.runIdle();
    }
    boolean isUnused = process.handled() == handledBefore && !agenda.hasWork();
    if (ifUnused != null && isUnused && accept()) {
      agenda.stop(ifUnused, null);
    }
  }

  /** The process wants to stop for idleness. Returns false if the request has been withdrawn. */
  boolean stop(Reason reason) {
    if (!process.agenda().hasWork() && accept()) {
      process.agenda().stop(reason, null);
      return true;
    }
    boolean isInTime = !isWithdrawn();
    conclude(isInTime ? Optional.of(reason) : Optional.empty());
    return isInTime;
  }

  @Override
  void review() {
    Agenda agenda = process.agenda();
    if (agenda.stopReason() == null && (agenda.idleCallbacks == 0 || isWithdrawn())) {
      conclude(Optional.empty());
    }
  }

  private void conclude(Optional<Reason> stopsLater) {
    process.agenda().forget(this);
    ifAlive.accept(stopsLater);
  }
}
