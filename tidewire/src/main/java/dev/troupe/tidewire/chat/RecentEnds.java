package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.HeardEnds.Heard;
import dev.troupe.tidewire.lease.End;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;

/** The ends that this node has lately heard of, also of users who are elsewhere. Thread-safe. */
final class RecentEnds {
  private static final int MOST = 65_536;

  /** Oldest first. Each seat passes the same end on. */
  private final SequencedMap<End, Heard> all = new LinkedHashMap<>();

  private final Map<String, Queue<Heard>> byUser = new HashMap<>();
  private long floor;

  RecentEnds(long now) {
    floor = now;
  }

  synchronized HeardEnds of(String user) {
    Queue<Heard> own = byUser.get(user);
    return new HeardEnds(floor, own == null ? List.of() : List.copyOf(own));
  }

  /** Forgets those from before {@code neededFrom}. */
  synchronized void add(End end, long now, long neededFrom) {
    var heard = new Heard(end, now);
    if (all.putIfAbsent(end, heard) == null) {
      byUser.computeIfAbsent(end.user(), _ -> new ArrayDeque<>(1)).add(heard);
    }
    while (all.size() > MOST || (all.size() > 1 && oldest().at() - neededFrom < 0)) {
      End gone = oldest().end();
      floor = oldest().at();
      all.remove(gone);
      Queue<Heard> own = Objects.requireNonNull(byUser.get(gone.user()));
      own.remove();
      if (own.isEmpty()) {
        byUser.remove(gone.user());
      }
    }
  }

  private Heard oldest() {
    return all.firstEntry().getValue();
  }
}
