package dev.troupe.state.crdt;

import dev.troupe.process.Bytes;
import java.util.List;

/**
 * Facts about one shard, which a replica takes in all together or not at all.
 *
 * @param removed {@linkplain Dots#encode encoded} dots, which the replica need not have seen
 */
public record Delta(int shard, List<Row> rows, Bytes removed) {
  private static final int BYTES_PER_WEIGHT = 512;

  /** Makes the rows immutable. */
  public Delta {
    rows = List.copyOf(rows);
  }

  /** Its size, without framing. */
  public int bytes() {
    return Row.bytes(rows) + removed.length();
  }

  /** Whether its rows are entries of processes. */
  public boolean addsPresence() {
    return !rows.isEmpty() && Row.isEphemeral(rows.getFirst().writer());
  }

  /** The work of storing it, for bounding queues. */
  public int weight() {
    return weight(rows.size(), bytes());
  }

  /** One for each small row, and more for large ones. */
  public static int weight(int rows, int bytes) {
    return Math.max(rows, 1 + bytes / BYTES_PER_WEIGHT);
  }
}
