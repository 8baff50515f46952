package dev.troupe.tidewire.chat;

import dev.troupe.tidewire.chat.UserMessage.Save;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** When a user last took up a join and a leave of each room. It runs inside the user. */
final class RecentChanges {
  /** Longer than the server API tries. */
  private static final long REMEMBERED = Duration.ofSeconds(15).toNanos();

  private record Kind(String room, boolean isJoin) {}

  /** Oldest first. */
  private final SequencedMap<Kind, Long> times = new LinkedHashMap<>();

  /** Any change may have been made until then. */
  private long horizon;

  RecentChanges(long horizon) {
    this.horizon = horizon;
  }

  void add(Save save, long now) {
    times.putLast(new Kind(save.room(), save.head() != null), now);
    while (now - times.firstEntry().getValue() > REMEMBERED) {
      horizon = times.pollFirstEntry().getValue();
    }
  }

  /** For how many nanoseconds there has surely been no change that this one would undo. */
  long unopposedFor(Save save, long now) {
    return now - times.getOrDefault(new Kind(save.room(), save.head() == null), horizon);
  }
}
