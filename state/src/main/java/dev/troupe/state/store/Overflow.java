package dev.troupe.state.store;

import dev.troupe.state.crdt.Dots;

/**
 * The rows in one shard's log for which a replay had no room, as when a node is restarted with a
 * smaller heap. A second pass over the log moves them to the table.
 *
 * <p>Invariant: only a row's last record is taken, so that pass may be cut short at any commit. A
 * row has two records if it was displaced, and otherwise one.
 */
final class Overflow {
  private final Dots dots = new Dots();
  private final Dots displaced = new Dots();

  /** Those whose first record has been passed. To take dots out of a set one by one is slow. */
  private final Dots passed = new Dots();

  /** Notes a record, which is the row's second if it {@code wasKnown}. */
  void add(long writer, int counter, boolean wasKnown) {
    dots.add(writer, counter);
    if (wasKnown) {
      displaced.add(writer, counter);
    }
  }

  boolean has(long writer, int counter) {
    return dots.contains(writer, counter);
  }

  /** Is shown each record again in order, and says whether it is the last of such a row. */
  boolean takes(long writer, int counter) {
    if (displaced.contains(writer, counter) && !passed.contains(writer, counter)) {
      passed.add(writer, counter);
      return false;
    }
    return has(writer, counter);
  }
}
