package dev.troupe.tidewire.audit;

import dev.troupe.tidewire.ledger.Entry.Answer;
import dev.troupe.tidewire.ledger.Entry.Change;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
    record Request(boolean join, long asked) {}
    Map<Request, Change> latest = new HashMap<>();
    for (Change entry : entries) {
      latest.merge(
          new Request(entry.join(), entry.asked()),
          entry,
          (one, other) -> one.answer() == Answer.NONE ? other : one);
    }
    this.isFounder = isFounder;
    this.skew = skew;
    changes = latest.values().stream().filter(change -> !change.answer().isRefusal()).toList();
  }

  long acknowledged() {
    return changes.stream().filter(change -> change.answer() == Answer.ACCEPTED).count();
  }

  /** Whether the user must have been a member for all of that time. */
  boolean isSurelyInside(long from, long to) {
    return isSure(true, from, to);
  }

  /** Whether the user is a member in the end, unless an unconfirmed change leaves that open. */
  Optional<Boolean> inTheEnd() {
    long end = Long.MAX_VALUE - skew;
    return isSure(true, end, end)
        ? Optional.of(true)
        : isSure(false, end, end) ? Optional.of(false) : Optional.empty();
  }

  private boolean isSure(boolean member, long from, long to) {
    Optional<Change> last =
        changes.stream()
            .filter(change -> change.answer() == Answer.ACCEPTED)
            .filter(change -> change.answered() <= from - skew)
            .max(Comparator.comparingLong(Change::asked));
    long since = last.map(change -> change.asked() - skew).orElse(Long.MIN_VALUE);
    return last.map(Change::join).orElse(isFounder) == member
        && changes.stream()
            .filter(change -> change.asked() >= since && change.asked() <= to + skew)
            .allMatch(change -> change.join() == member);
  }
}
