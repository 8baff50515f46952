package dev.troupe.tidewire.chat;

import dev.troupe.process.Pid;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The few sessions to which a node's users send old posts although the way is congested. The rooms
 * may have evicted those, so an {@link Abridgement} could cost a gap. But a crowd of them would end
 * the stream. Thread-safe.
 */
final class Exemptions {
  static final int PLACES = 32;

  /** A place is never given back, since its user may be killed. */
  private static final long LAPSES_AFTER = Duration.ofSeconds(3).toNanos();

  /** In the order of their last use. */
  private final SequencedMap<Pid<?>, Long> lastUsed = new LinkedHashMap<>();

  /** Returns whether the session has a place now. */
  synchronized boolean claim(Pid<?> session, long now) {
    while (!lastUsed.isEmpty() && now - lastUsed.firstEntry().getValue() >= LAPSES_AFTER) {
      lastUsed.pollFirstEntry();
    }
    boolean hasPlace = lastUsed.size() < PLACES || lastUsed.containsKey(session);
    if (hasPlace) {
      lastUsed.putLast(session, now);
    }
    return hasPlace;
  }
}
