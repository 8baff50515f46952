package dev.troupe.topics.relay;

import dev.troupe.names.Kept;
import dev.troupe.process.Reason;
import dev.troupe.topics.time.TopicTiming;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The names of a relay's subscribers that have just moved or crashed. Their successors will
 * subscribe in a moment, perhaps on another node, and a list of subscribers must not lack them in
 * between.
 */
final class Absentees {
  static final long REMEMBERED_FOR = Duration.ofSeconds(2).toNanos();

  private record Absentee(String name, long since) {}

  /** Oldest first. */
  private final Deque<Absentee> all = new ArrayDeque<>();

  /** Those that are no longer stood in for. Oldest first. */
  private final Deque<Absentee> overdue = new ArrayDeque<>();

  /** Whether a process that ended so is likely to be started again under its name. */
  static boolean willReturn(Reason reason) {
    return reason.equals(Kept.MOVED)
        || !(reason.isOrderly() || reason.equals(Reason.SENDS_DROPPED));
  }

  void add(String name, long now) {
    all.add(new Absentee(name, now));
  }

  /** Returns whether any is left. */
  boolean expire(long now) {
    while (!all.isEmpty() && now - all.getFirst().since() >= REMEMBERED_FOR) {
      overdue.add(all.removeFirst());
    }
    while (!overdue.isEmpty()
        && now - overdue.getFirst().since() >= TopicTiming.SUBSCRIBER_MISSED_FOR) {
      overdue.removeFirst();
    }
    return !all.isEmpty() || !overdue.isEmpty();
  }

  /** The newest first. */
  List<String> names(int limit) {
    return all.reversed().stream().limit(limit).map(Absentee::name).toList();
  }

  /** Those that a complete list must have found elsewhere, the newest first. */
  List<String> overdue(int limit) {
    return overdue.reversed().stream().limit(limit).map(Absentee::name).toList();
  }
}
