package dev.troupe.cluster.membership;

import java.util.function.LongSupplier;

/** The newest views that a node's protocols have finished acting on. Thread-safe. */
public interface SettledViews {
  /** That of all protocols, which may take as long as the copying of a shard. */
  long ofAll();

  /** The same for leases alone, which is all that the heir of a seat waits for. */
  default long ofLeases() {
    return ofAll();
  }

  /** Those of two sources. */
  static SettledViews of(LongSupplier all, LongSupplier leases) {
    return new SettledViews() {
      @Override
      public long ofAll() {
        return all.getAsLong();
      }

      @Override
      public long ofLeases() {
        return leases.getAsLong();
      }
    };
  }
}
