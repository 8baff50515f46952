package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import dev.troupe.process.spi.HostingEngine;
import dev.troupe.process.spi.IdleRequest;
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

  /** See {@link HostingEngine#stopIfIdle}. */
  IdleStop(Process<?> process, @Nullable Reason ifUnused, Consumer<Optional<Reason>> ifAlive) {
    super(process);
    this.ifUnused = ifUnused;
    this.ifAlive = ifAlive;
    handledBefore = process.handled();
  }

  @Override
  void onReached() throws Exception {
    PendingActions pendingActions = process.pendingActions();
    if (!see()) {
      pendingActions.retryIdle();
      return;
    }
    pendingActions.workTowards(this);
    if (pendingActions.isIdleDue()) {
      pendingActions.runIdle();
    }
    boolean isUnused = process.handled() == handledBefore && !pendingActions.hasWork();
    if (ifUnused != null && isUnused && accept()) {
      pendingActions.stop(ifUnused, null);
    }
  }

  /** The process wants to stop for idleness. Returns false if the request has been withdrawn. */
  boolean stop(Reason reason) {
    if (!process.pendingActions().hasWork() && accept()) {
      process.pendingActions().stop(reason, null);
      return true;
    }
    boolean isInTime = !isWithdrawn();
    conclude(isInTime ? Optional.of(reason) : Optional.empty());
    return isInTime;
  }

  @Override
  void review() {
    PendingActions pendingActions = process.pendingActions();
    if (pendingActions.stopReason() == null
        && (!pendingActions.hasIdleCallbacks() || isWithdrawn())) {
      conclude(Optional.empty());
    }
  }

  private void conclude(Optional<Reason> stopsLater) {
    process.pendingActions().forget(this);
    ifAlive.accept(stopsLater);
  }
}
