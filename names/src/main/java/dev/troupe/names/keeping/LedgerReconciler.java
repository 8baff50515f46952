package dev.troupe.names.keeping;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Has activations compare themselves with the ledger: those that were revived, and those whose
 * start could not be written. That is no reason to slow a recovery, so it waits for calm and goes
 * slowly.
 */
final class LedgerReconciler {
  private static final long LATER = Duration.ofSeconds(5).toNanos();
  private static final int REVIEWS_AT_ONCE = 64;
  private static final int FIRST_SWEEP = 1024;

  private record Postponed(ActivationRecord activation, long due) {}

  private final LongSupplier clock;
  private final BooleanSupplier calm;
  private final ArrayDeque<Postponed> postponed = new ArrayDeque<>();
  private int running;
  private int nextSweep = FIRST_SWEEP;

  LedgerReconciler(LongSupplier clock, BooleanSupplier calm) {
    this.clock = clock;
    this.calm = calm;
  }

  /**
   * Calm may be hours away while activations come and go, so those that have gone are swept out.
   */
  void reviewLater(ActivationRecord activation) {
    if (postponed.size() >= nextSweep) {
      postponed.removeIf(entry -> entry.activation().isGone());
      nextSweep = FIRST_SWEEP + 2 * postponed.size();
    }
    postponed.add(new Postponed(activation, clock.getAsLong() + LATER));
  }

  int waiting() {
    return postponed.size();
  }

  void tick() {
    while (running < REVIEWS_AT_ONCE
        && !postponed.isEmpty()
        && postponed.getFirst().due() <= clock.getAsLong()
        && calm.getAsBoolean()) {
      if (postponed.remove().activation().review(this::onReviewed)) {
        running++;
      }
    }
  }

  private void onReviewed() {
    running--;
    tick();
  }
}
