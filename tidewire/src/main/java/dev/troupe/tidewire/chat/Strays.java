package dev.troupe.tidewire.chat;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The users of this node's sessions that run elsewhere, oldest first. Thread-safe: after a heal all
 * sessions report at once, which is more than a mailbox holds.
 */
final class Strays {
  private static final int MOST = 1_000_000;

  private final long rest;
  private final SequencedMap<String, Long> due = new LinkedHashMap<>();
  private long restUntil;

  /** None is due before it has been listed for {@code rest}, with no trouble in that time. */
  Strays(Duration rest, long now) {
    this.rest = rest.toNanos();
    restUntil = now;
  }

  synchronized void add(String user, long now) {
    if (due.size() < MOST) {
      due.putIfAbsent(user, now + rest);
    }
  }

  synchronized void onTrouble(long now) {
    restUntil = now + rest;
  }

  synchronized @Nullable String takeDue(long now) {
    boolean any = !due.isEmpty() && now - restUntil >= 0 && now - due.firstEntry().getValue() >= 0;
    return any ? due.pollFirstEntry().getKey() : null;
  }
}
