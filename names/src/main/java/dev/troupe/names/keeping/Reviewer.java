package dev.troupe.names.keeping;

import dev.troupe.names.site.Site;
import java.time.Duration;
import java.util.ArrayDeque;

/**
 * Has wards compare themselves with the ledger: those that were revived, and those whose start
 * could not be written. That is no reason to slow a recovery, so it waits for calm and goes slowly.
 */
final class Reviewer {
  private static final long LATER = Duration.ofSeconds(5).toNanos();
  private static final int REVIEWS_AT_ONCE = 64;

  private record Postponed(Enrolment ward, long due) {}

  private final Site site;
  private final Calm calm;
  private final ArrayDeque<Postponed> postponed = new ArrayDeque<>();
  private int running;

  Reviewer(Site site, Calm calm) {
    this.site = site;
    this.calm = calm;
  }

  void reviewLater(Enrolment ward) {
    postponed.add(new Postponed(ward, site.now() + LATER));
  }

  void tick() {
    while (running < REVIEWS_AT_ONCE
        && !postponed.isEmpty()
        && postponed.getFirst().due() <= site.now()
        && calm.prevails()) {
      if (postponed.remove().ward().review(this::onReviewed)) {
        running++;
      }
    }
  }

  private void onReviewed() {
    running--;
    tick();
  }
}
