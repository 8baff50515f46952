package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.gateway.LongPauses.Pause;
import org.jspecify.annotations.Nullable;

/**
 * How long a client's frames may have waited before they are read. It runs on the event loop.
 *
 * <p>Invariant: after a long pause, each frame counts as sent before it, until the client has
 * answered a ping that followed the pause. An empty socket would not prove that, since the client's
 * kernel may hold more.
 */
final class SocketWait {
  private final LongPauses pauses;
  private final Outbox outbox;
  private @Nullable Pause seen;

  /** The earliest pause that the client has not answered for. */
  private @Nullable Pause open;

  SocketWait(LongPauses pauses, Outbox outbox) {
    this.pauses = pauses;
    this.outbox = outbox;
    seen = pauses.last();
  }

  /** Pings the client if there has been a new pause. */
  void lookForAPause() {
    if (open != null && outbox.hasMetChallenges()) {
      open = null;
    }
    if (pauses.last() instanceof Pause latest && !latest.equals(seen)) {
      seen = latest;
      open = open == null ? latest : open;
      outbox.sendChallenge();
    }
  }

  /** For the frame that is being read. */
  long nanos() {
    lookForAPause();
    return open == null ? 0 : System.nanoTime() - open.began();
  }
}
