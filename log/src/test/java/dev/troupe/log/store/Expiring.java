package dev.troupe.log.store;

import static java.util.Objects.requireNonNull;

import dev.troupe.log.store.ExpiryIndex.Due;
import dev.troupe.log.store.ExpiryIndex.DuePage;
import dev.troupe.log.wire.Chain;
import dev.troupe.log.wire.Cutoff;
import dev.troupe.process.Bytes;
import java.util.List;

/** What a pass does to one store, if a majority confirms the cutoff and that store's own heads. */
public final class Expiring {
  private Expiring() {}

  public static void all(Entries entries, Cutoff cutoff) {
    ExpiryIndex index = entries.expiries();
    for (boolean hasMore = true; hasMore; ) {
      hasMore = index.tidySome(cutoff, cutoff);
      DuePage page = index.dueSome(cutoff.millis());
      for (List<Due> left = page.logs(); !left.isEmpty(); ) {
        left = index.expireSome(left, cutoff, true);
      }
      hasMore |= page.hasMore();
    }
  }

  /** One bounded step for a log of the first shard, be it due or not. */
  static void log(Entries entries, Bytes name, Cutoff cutoff) {
    log(entries, name, cutoff, true);
  }

  static void log(Entries entries, Bytes name, Cutoff cutoff, boolean dropsCopies) {
    LogSlot slot = entries.slot(0, name);
    Chain chain = requireNonNull(slot.entry.head().chain());
    var _ = entries.blocks().expire(slot, chain, cutoff, dropsCopies);
  }
}
