package dev.troupe.names.route;

import dev.troupe.names.Kept;
import dev.troupe.process.Reason;
import dev.troupe.process.time.Alarm;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the news of a process's end behind the messages that it has in lobbies. It waits only for a
 * holder that is running: one that is yet to start has heard nothing of this process, and may be
 * waiting for it to end. The sender's lock guards this.
 *
 * <p>Its watchers are owed that news within 5 s. So the messages get less time than usual to find
 * their holders, and are then dropped like any whose time is up.
 */
final class LastSends {
  /** Long enough for a kept process whose node has just been lost to run on another. */
  private static final long PATIENCE = Duration.ofSeconds(4).toNanos();

  private final Router router;
  private final Sender sender;
  private final SendOrder order;
  private final Consumer<Reason> finish;
  private Reason reason;
  private @Nullable Alarm timeout;
  private boolean overdue;

  /** The names that may have a running holder. Null until the first call of begin. */
  private @Nullable Set<String> awaited;

  private boolean over;

  LastSends(Router router, Sender sender, SendOrder order, Reason reason, Consumer<Reason> finish) {
    this.router = router;
    this.sender = sender;
    this.order = order;
    this.reason = reason;
    this.finish = finish;
  }

  boolean isOver() {
    return over;
  }

  /**
   * Whether this name has been found to have no running holder, so the end does not wait for it.
   */
  boolean isNotAwaited(String name) {
    return awaited != null && !awaited.contains(name);
  }

  /** Whether the end is waiting for this name, and has done so for too long. */
  boolean isOverdue(String name) {
    return overdue && !isNotAwaited(name);
  }

  /** A move must not be reported as one that lost nothing. */
  void onDropped() {
    reason = reason.equals(Kept.MOVED) ? Kept.UNFINISHED : reason;
  }

  /** Only the first call has an effect. */
  void begin() {
    if (awaited == null) {
      Set<String> names = new LinkedHashSet<>(order.names());
      awaited = names;
      order.names().forEach(name -> ask(name, names));
      timeout = router.after(PATIENCE, () -> sender.step(this::onTimeout));
    }
  }

  /** Call this after every change, whenever all that waits is in lobbies. */
  void advance() {
    for (var names = Objects.requireNonNull(awaited).iterator(); names.hasNext(); names.remove()) {
      if (order.waitsFor(names.next())) {
        return;
      }
    }
    if (!over) {
      over = true;
      Objects.requireNonNull(timeout).cancel();
      Reason reported = reason;
      router.engine.execute(() -> finish.accept(reported));
    }
  }

  private void onTimeout() {
    overdue = true;
    sender.dropOverdueLastSends();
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
