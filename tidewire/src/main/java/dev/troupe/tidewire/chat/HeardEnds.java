package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.lease.End;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * When this node has heard that memberships of one user have ended. A list of that user's rooms
 * counts for a room only if its check began after that.
 *
 * @param floor any room may have ended until then
 * @param recent oldest first
 */
record HeardEnds(long floor, List<Heard> recent) {
  private static final int MOST_RECENT = 256;

  /** By then the sessions have a later list. */
  static final long RECENT = Duration.ofSeconds(10).toNanos();

  record Heard(End end, long at) {}

  HeardEnds(long floor) {
    this(floor, List.of());
  }

  HeardEnds with(End end, long now) {
    if (recent.stream().anyMatch(it -> it.end().id() == end.id())) {
      return this;
    }
    var kept = new ArrayList<>(recent);
    kept.add(new Heard(end, now));
    long raised = floor;
    while (kept.size() > MOST_RECENT || now - kept.getFirst().at() > RECENT) {
      raised = kept.removeFirst().at();
    }
    return new HeardEnds(raised, List.copyOf(kept));
  }

  boolean areAllBefore(long checkedAt) {
    return checkedAt - (recent.isEmpty() ? floor : recent.getLast().at()) >= 0;
  }

  boolean areBefore(long checkedAt, String room) {
    return allSince(checkedAt, end -> !end.room().equals(room));
  }

  /** Whether each end that was heard after that time is still known, and passes the test. */
  boolean allSince(long time, Predicate<End> test) {
    return time - floor >= 0
        && recent.stream().allMatch(it -> it.at() - time <= 0 || test.test(it.end()));
  }
}
