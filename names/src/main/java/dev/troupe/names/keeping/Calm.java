package dev.troupe.names.keeping;

import dev.troupe.names.lock.Holder;
import dev.troupe.names.site.Site;
import java.time.Duration;

/**
 * Whether every member has been in touch for so long that the ledger's replicas should agree. Until
 * then, the only copy left of a start or a stop may lie on any of them.
 */
final class Calm {
  /** Connected replicas converge within 3 s. */
  private static final long TO_CALM_DOWN = Duration.ofSeconds(4).toNanos();

  private final Site site;
  private final Holder holder;
  private long from;

  Calm(Site site, Holder holder) {
    this.site = site;
    this.holder = holder;
  }

  boolean prevails() {
    return site.now() >= from;
  }

  void disturb() {
    from = site.now() + TO_CALM_DOWN;
  }

  void tick() {
    if (site.hasView()
        && !site.view().members().values().stream().allMatch(it -> holder.isResponsive(it.id()))) {
      disturb();
    }
  }
}
