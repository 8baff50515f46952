package dev.troupe.log.holder;

import dev.troupe.log.holder.SeatLinks.Ticket;
import dev.troupe.log.store.EntryOutline;
import dev.troupe.log.wire.Version;
import dev.troupe.process.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Commits that a quorum has stored, and that one slow seat has yet to be sent. If it gets a name's
 * commits in order, each costs it what any commit does. To fetch a gap costs it tens of times more.
 *
 * <p>A name's highest commit is enough for safety, since the seat fetches the blocks below a head.
 * So only that is kept where there is no room, or where the earlier ones add no records.
 */
final class OverdueCopies {
  private static final int MOST_BYTES = 24 << 20;

  /** The rest is left for the highest commits of further names. */
  private static final int MOST_BYTES_IN_ORDER = 16 << 20;

  /** A commit that somebody waits for may be sent behind them. */
  private static final int MOST_BYTES_A_NAME = 128 << 10;

  /** One name's, the oldest first. */
  private static final class Owed {
    final List<Ticket> tickets = new ArrayList<>(2);
    Version highest = Version.NONE;
    boolean endsWithRecords;
    boolean isThirdCopy;
    long bytes;
  }

  private final SequencedMap<Bytes, Owed> byName = new LinkedHashMap<>();
  private long bytes;
  private int thirdCopies;

  /** Returns false if there is no room. */
  boolean add(Ticket ticket) {
    QuorumRound round = ticket.round();
    EntryOutline outline = round.outline();
    Owed owed = byName.get(round.operation.name()) instanceof Owed it ? it : new Owed();
    if (!outline.version().isAbove(owed.highest)) {
      return true;
    }
    if (bytes - owed.bytes + round.weight > MOST_BYTES) {
      return false;
    }
    if (bytes > MOST_BYTES_IN_ORDER || owed.bytes + round.weight > MOST_BYTES_A_NAME) {
      count(owed, -owed.bytes);
      owed.tickets.clear();
    } else if (!owed.endsWithRecords && !owed.tickets.isEmpty()) {
      count(owed, -owed.tickets.removeLast().round().weight);
    }
    owed.tickets.add(ticket);
    owed.highest = outline.version();
    owed.endsWithRecords = QuorumRound.hasRecords(outline);
    count(owed, round.weight);
    if (round.lacksCopy() && !owed.isThirdCopy) {
      owed.isThirdCopy = true;
      thirdCopies++;
    }
    byName.put(round.operation.name(), owed);
    return true;
  }

  private void count(Owed owed, long more) {
    owed.bytes += more;
    bytes += more;
  }

  /** Takes those of the name that has waited longest. There must be one. */
  List<Ticket> takeOldest() {
    return take(byName.firstEntry().getKey());
  }

  List<Ticket> take(Bytes name) {
    if (byName.isEmpty() || !(byName.remove(name) instanceof Owed owed)) {
      return List.of();
    }
    bytes -= owed.bytes;
    thirdCopies -= owed.isThirdCopy ? 1 : 0;
    return owed.tickets;
  }

  /** In names. */
  int size() {
    return byName.size();
  }

  /** How many of its names have a commit that is on only two disks, or in too few zones. */
  int thirdCopies() {
    return thirdCopies;
  }

  void forEach(Consumer<Ticket> action) {
    byName.values().forEach(owed -> owed.tickets.forEach(action));
  }
}
