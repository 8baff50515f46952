package dev.troupe.tidewire.audit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Which rooms of a durable run must be read back, and what those that were show. Thread-safe. */
public final class Traces {
  private static final int MOST_LINES_OF_A_KIND = 10_000;

  /** What a history can show. */
  public enum Kind {
    /** A post that was accepted or delivered, and is not in the history at its position. */
    POSTS_GONE,
    /** A further copy of a post. */
    POSTS_STORED_AGAIN,
    /** A post that is stored once, and whose entry went with a killed node. It is no violation. */
    POSTS_UNENTERED,
    /** A post that is stored once, and whose author's ledger is missing. Nothing is known of it. */
    POSTS_UNCHECKED,
    /** A missed delivery of a post that is gone. */
    MISSED_GONE,
    /** A missed delivery of a stored post, which the client has passed or left behind. */
    MISSED_SKIPPED,
    /** A missed delivery of a stored post, which still lay ahead of the client in the end. */
    MISSED_LATE,
    /** A post that a client got again at the same position. */
    DELIVERED_AGAIN,
    /** A gap that a client was told of. */
    GAPS;

    /** Its name in the report. */
    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<String> lines = new ArrayList<>();
  private final BitSet unread = new BitSet();
  private boolean hasSuspects;
  private int roomsRead;

  Traces() {}

  /** None unless a loss, a gap or a repeat was counted. */
  public synchronized List<Integer> roomsToRead() {
    return hasSuspects ? unread.stream().boxed().toList() : List.of();
  }

  /** How many rooms' histories the audit had. */
  public synchronized int roomsRead() {
    return roomsRead;
  }

  /** How many cases those rooms have. */
  public synchronized long count(Kind kind) {
    return counts.getOrDefault(kind, 0L);
  }

  /** One for each case, up to a limit for each kind. */
  public synchronized List<String> lines() {
    return lines.stream().sorted().toList();
  }

  /** A room that is not suspect itself is read only along with one that is. */
  synchronized void addUnread(int room, boolean isSuspect) {
    unread.set(room);
    hasSuspects |= isSuspect;
  }

  synchronized void addRead() {
    roomsRead++;
  }

  synchronized void add(Kind kind, int room, Supplier<String> what) {
    if (counts.merge(kind, 1L, Long::sum) <= MOST_LINES_OF_A_KIND) {
      lines.add("%s: room %d, %s".formatted(kind.label(), room, what.get()));
    }
  }
}
