package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.lease.End;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The ends that this node has lately heard of, also of users who are elsewhere. Thread-safe. */
final class RecentEnds {
  private static final int MOST_USERS = 65_536;

  /** In the order of their last ends. */
  private final SequencedMap<String, HeardEnds> byUser = new LinkedHashMap<>();

  /** What is known of any other user. */
  private HeardEnds ofOthers;

  RecentEnds(long now) {
    ofOthers = new HeardEnds(now);
  }

  synchronized HeardEnds of(String user) {
    return byUser.getOrDefault(user, ofOthers);
  }

  synchronized void add(End end, long now) {
    HeardEnds before = of(end.user());
    HeardEnds after = before.with(end, now);
    if (after != before) {
      byUser.putLast(end.user(), after);
    }
    while (!byUser.isEmpty() && (byUser.size() > MOST_USERS || now - oldest() > HeardEnds.RECENT)) {
      ofOthers = new HeardEnds(oldest());
      byUser.pollFirstEntry();
    }
  }

  private long oldest() {
    return byUser.firstEntry().getValue().recent().getLast().at();
  }
}
