package dev.troupe.names.route;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the successor of a kept process behind the messages that the dead one has in lobbies. It
 * waits only for a holder that is running: one that is yet to start has heard nothing of this
 * process, and may be waiting for it to end. The sender's lock guards this.
 */
final class LastSends {
  private final Router router;
  private final Sender sender;
  private final SendOrder order;
  private final Runnable finish;

  /** The names that may have a running holder. Null until the first call of advance. */
  private @Nullable Set<String> awaited;

  private boolean over;

  LastSends(Router router, Sender sender, SendOrder order, Runnable finish) {
    this.router = router;
    this.sender = sender;
    this.order = order;
    this.finish = finish;
  }

  /** Whether this name has been found to have no running holder, so nothing waits for it. */
  boolean isNotAwaited(String name) {
    return awaited != null && !awaited.contains(name);
  }

  /** Call this after every change, whenever all that waits is in lobbies. */
  void advance() {
    if (awaited == null) {
      Set<String> names = new LinkedHashSet<>(order.names());
      awaited = names;
      order.names().forEach(name -> ask(name, names));
    }
    for (var names = awaited.iterator(); names.hasNext(); names.remove()) {
      if (order.waitsFor(names.next())) {
        return;
      }
    }
    end();
  }

  /** Waits no longer. */
  void end() {
    if (!over) {
      over = true;
      router.engine.execute(finish);
    }
  }

  private void ask(String name, Set<String> names) {
    if (order.waitsFor(name)) {
      var _ =
          router
              .resolver
              .mayBeHeld(name)
              .whenComplete((held, _) -> sender.step(() -> onAnswer(name, names, held)));
    }
  }

  /** {@code held} is null if the question could not be asked. */
  private void onAnswer(String name, Set<String> names, @Nullable Boolean held) {
    if (Boolean.FALSE.equals(held)) {
      names.remove(name);
    } else {
      router.after(HolderChecks.BETWEEN_QUESTIONS, () -> sender.step(() -> ask(name, names)));
    }
  }
}
