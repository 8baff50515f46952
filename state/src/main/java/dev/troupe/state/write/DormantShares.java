package dev.troupe.state.write;

import dev.troupe.state.fact.Dots;
import dev.troupe.state.fact.Mint;
import dev.troupe.state.fact.Row;
import dev.troupe.state.fact.Share;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * This node's shares of counters that are still open, but whose totals only their rows have. Of
 * each, two dots are kept: at most 16 bytes, and about what its row costs a home's ledger.
 *
 * <p>Invariant: a share wakes only from its newest row, and never once it has been closed. So it
 * goes on just as if its total had been remembered, however old the rows that a node may show.
 */
final class DormantShares {
  /** Any more are closed, so that their next increment opens another share. */
  private static final int MOST = 8_000_000;

  private static final class InShard {
    final Dots firstRows = new Dots();
    final Dots newestRows = new Dots();
  }

  private final Map<Integer, InShard> byShard = new HashMap<>();
  private int count;

  /** The share's newest row, with this counter, must have been acknowledged. */
  void add(int shard, Share share, int newest) {
    if (count < MOST) {
      count++;
      InShard dormant = byShard.computeIfAbsent(shard, _ -> new InShard());
      dormant.firstRows.add(share.writer(), first(share));
      dormant.newestRows.add(share.writer(), newest);
    }
  }

  boolean hasAnyIn(int shard) {
    return byShard.containsKey(shard);
  }

  /** Finds the newest row of a dormant share among a counter's rows, and lets go of that share. */
  Optional<Row> wake(int shard, List<Row> observed) {
    InShard dormant = byShard.get(shard);
    for (Row row : observed) {
      if (dormant != null
          && dormant.newestRows.contains(row.writer(), row.counter())
          && forget(shard, Share.of(row), row.counter())) {
        return Optional.of(row);
      }
    }
    return Optional.empty();
  }

  /** Returns whether the share was dormant. {@code counter} is that of any of its rows. */
  boolean forget(int shard, Share share, int counter) {
    InShard dormant = byShard.get(shard);
    if (dormant == null) {
      return false;
    }
    // A share that was closed from an older row keeps its room until its newest is removed too.
    if (dormant.newestRows.contains(share.writer(), counter)) {
      dormant.newestRows.removeAll(Dots.of(share.writer(), counter));
      count--;
    }
    boolean wasDormant = dormant.firstRows.contains(share.writer(), first(share));
    if (wasDormant) {
      dormant.firstRows.removeAll(Dots.of(share.writer(), first(share)));
    }
    return wasDormant;
  }

  /** A share's place ends with the serial number of its first row. */
  private static int first(Share share) {
    return Mint.counter(share.place().asBuffer().getLong(share.place().length() - Long.BYTES));
  }
}
