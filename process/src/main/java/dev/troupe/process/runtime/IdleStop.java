package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a process that is still idle its chance to stop, at a time when no message is on its way.
 * If its idle timeout is due, {@code onIdle} runs, and decides.
 */
final class IdleStop extends PendingStop {
  /** For an {@code onIdle} that first saves its state, and stops in the callback. */
  private static final long FOR_CALLBACKS = Duration.ofSeconds(3).toNanos();

  private final @Nullable Reason ifUnused;
  private final Consumer<Optional<Reason>> ifAlive;
  private final int handledBefore;
  private @Nullable ProcessTimer timeout;

  /** See {@link Engine#stopIfIdle}. */
  IdleStop(Process<?> process, @Nullable Reason ifUnused, Consumer<Optional<Reason>> ifAlive) {
    super(process);
    this.ifUnused = ifUnused;
    this.ifAlive = ifAlive;
    handledBefore = process.handled();
  }

  @Override
  public void callOff() {} // A withdrawal leaves nothing behind.

  @Override
  void onReached() throws Exception {
    Agenda agenda = process.agenda();
    if (!accept()) {
      agenda.retryIdle();
      return;
    }
    agenda.workTowards(this);
    if (!excludeStays()) {
      return; // It has mail on its way, and so is not idle.
    }
    if (agenda.isIdleDue()) {
      agenda.runIdle();
    }
    if (ifUnused != null && process.handled() == handledBefore && !agenda.hasWork()) {
      agenda.stop(ifUnused, null);
    }
  }

  @Override
  void review() {
    if (process.agenda().stopReason() != null || process.agenda().idleCallbacks == 0) {
      conclude();
    } else if (timeout == null) {
      timeout = ProcessTimer.once(process, FOR_CALLBACKS, (Errand) this::conclude);
    }
  }

  private void conclude() {
    if (timeout != null) {
      timeout.cancel();
    }
    Agenda agenda = process.agenda();
    agenda.forget(this);
    Optional<Reason> putOff = agenda.putOffStop();
    if (agenda.stopReason() == null) {
      allowStays();
      ifAlive.accept(putOff);
    }
  }
}
