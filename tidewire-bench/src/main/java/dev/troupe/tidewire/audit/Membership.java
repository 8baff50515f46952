package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Change;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * What the answers to one user's joins and leaves say about its place in one room.
 *
 * <p>The last acknowledged change stands, whatever was unconfirmed before it. Only a change that is
 * asked for after it, and is not refused, can put it in doubt.
 */
final class Membership {
  private final boolean isFounder;
  private final long skew;

  /** Each change that may have taken effect, once, with its last known answer. */
  private final List<Change> changes;

  /**
   * From the entries of one user in one room.
   *
   * @param isFounder whether the user was a member from the start
   * @param skew how far the nodes' clocks may be apart
   */
  Membership(boolean isFounder, List<Change> entries, long skew) {
    this.isFounder = isFounder;
    this.skew = skew;
    changes = entries.isEmpty() ? entries : withLastAnswers(entries);
  }

  private static List<Change> withLastAnswers(List<Change> entries) {
    record Request(boolean join, long asked) {}
    Map<Request, Change> latest = new HashMap<>();
    for (Change entry : entries) {
      latest.merge(
          new Request(entry.join(), entry.asked()),
          entry,
          (one, other) -> one.answer() == Answer.NONE ? other : one);
    }
    return latest.values().stream().filter(change -> !change.answer().isRefusal()).toList();
  }

  /** The changes that were answered as unconfirmed, or never. */
  List<Change> inDoubt() {
    return changes.stream()
        .filter(change -> change.answer() == Answer.UNCONFIRMED || change.answer() == Answer.NONE)
        .toList();
  }

  long acknowledged() {
    return changes.stream().filter(change -> change.answer() == Answer.ACCEPTED).count();
  }

  /** Whether the user must have been a member for all of that time. */
  boolean isSurelyInside(long from, long to) {
    return isSure(true, from, to);
  }

  /** Whether the user cannot have been a member at any moment of that time. */
  boolean isSurelyOutside(long from, long to) {
    return isSure(false, from, to);
  }

  /** When a join was first acknowledged. */
  OptionalLong joinedAt() {
    return changes.stream()
        .filter(change -> change.join() && change.answer() == Answer.ACCEPTED)
        .mapToLong(Change::answered)
        .min();
  }

  /** When the first leave from that time on was asked for. */
  OptionalLong nextLeave(long from) {
    return next(false, from);
  }

  /** When the first join from that time on was asked for. */
  OptionalLong nextJoin(long from) {
    return next(true, from);
  }

  private OptionalLong next(boolean join, long from) {
    return changes.stream()
        .filter(change -> change.join() == join && change.asked() >= from)
        .mapToLong(Change::asked)
        .min();
  }

  /** Whether the user is a member in the end, unless an unconfirmed change leaves that open. */
  Optional<Boolean> inTheEnd() {
    long end = Long.MAX_VALUE - skew;
    return isSure(true, end, end)
        ? Optional.of(true)
        : isSure(false, end, end) ? Optional.of(false) : Optional.empty();
  }

  private boolean isSure(boolean member, long from, long to) {
    Change last = null;
    for (Change change : changes) {
      if (change.answer() == Answer.ACCEPTED
          && change.answered() <= from - skew
          && (last == null || change.asked() > last.asked())) {
        last = change;
      }
    }
    long since = last == null ? Long.MIN_VALUE : last.asked() - skew;
    for (Change change : changes) {
      if (change.asked() >= since && change.asked() <= to + skew && change.join() != member) {
        return false;
      }
    }
    return (last == null ? isFounder : last.join()) == member;
  }
}
