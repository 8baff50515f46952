package dev.troupe.process.runtime;

import dev.troupe.process.Reason;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * Stops a process at the first moment, between two handlers, at which it has handled every message
 * that was ahead of this request, and no callback or continuation is outstanding.
 *
 * <p>Later messages are handled meanwhile, since the earlier ones may be waiting for them. But if
 * the process postpones a later one, that does not delay the stop: otherwise a steady stream would
 * do so for ever.
 */
final class GracefulStop extends PendingStop {
  private final Reason reason;

  /** The postponed messages that were ahead of this request, and all continuations. */
  private final Set<Letter> owed = Collections.newSetFromMap(new IdentityHashMap<>(2));

  GracefulStop(Process<?> process, Reason reason) {
    super(process);
    this.reason = reason;
  }

  @Override
  void onReached() {
    Agenda agenda = process.agenda();
    owed.addAll(agenda.postponed());
    agenda.workTowards(this);
    agenda.retryIdle();
  }

  @Override
  void review() {
    workLeft = owed.size() + process.pendingCallbacks;
    if (workLeft == 0 && accept()) {
      process.agenda().stop(reason, null);
    }
  }

  void onContinuation(Letter letter) {
    owed.add(letter);
  }

  void onPostponed(Letter original, Letter copy) {
    if (owed.remove(original)) {
      owed.add(copy);
    }
  }

  void onHandled(Letter letter) {
    owed.remove(letter);
  }
}
