package dev.troupe.log.holder;

import dev.troupe.log.holder.SeatLinks.Ticket;
import dev.troupe.process.Bytes;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Commits that a quorum has stored, and that one slow seat has yet to be sent. The highest of each
 * name is enough, since the seat fetches the blocks below a head by itself. So it catches up on the
 * names that it has missed, and need not merge their shards.
 */
final class OverdueCopies {
  private static final int MOST_BYTES = 16 << 20;

  private final SequencedMap<Bytes, Ticket> byName = new LinkedHashMap<>();
  private long bytes;

  /** Returns false if there is no room. */
  boolean add(Ticket ticket) {
    QuorumRound round = ticket.round();
    Ticket other = byName.get(round.operation.name());
    if (other != null && !round.version().isAbove(other.round().version())) {
      return true;
    }
    long more = round.weight - (other == null ? 0 : other.round().weight);
    if (bytes + more > MOST_BYTES) {
      return false;
    }
    bytes += more;
    byName.put(round.operation.name(), ticket);
    return true;
  }

  /** The name that has waited longest. */
  @Nullable Ticket poll() {
    if (byName.isEmpty()) {
      return null;
    }
    Ticket oldest = byName.pollFirstEntry().getValue();
    bytes -= oldest.round().weight;
    return oldest;
  }

  int size() {
    return byName.size();
  }

  void forEach(Consumer<Ticket> action) {
    byName.values().forEach(action);
  }
}
