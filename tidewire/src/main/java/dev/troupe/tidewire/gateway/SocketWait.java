package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.gateway.LongPauses.Pause;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a client's frames may have waited before they are read. It runs on the event loop.
 *
 * <p>Invariant: after a long pause of this node or of the way to it, each frame counts as sent
 * before it, until the client has answered a ping that followed the pause. An empty socket would
 * not prove that, since the client's kernel may hold more.
 */
final class SocketWait {
  /** With the 30 s before the ping and the 7 s in a session, that is well within a key's minute. */
  private static final long LATE_PONG = Duration.ofSeconds(10).toNanos();

  private final LongPauses pauses;
  private final Outbox outbox;
  private @Nullable Pause seen;

  /** The earliest pause that the client has not answered for. */
  private @Nullable Pause open;

  private long sentAt;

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
      challengeFor(latest);
    }
  }

  /**
   * Something else has come ahead of the pong to a ping that was sent then, for the client's
   * silence.
   */
  void onPongOvertaken(long pingedAt, long now) {
    if (now - pingedAt >= LATE_PONG) {
      lookForAPause();
      challengeFor(new Pause(pingedAt, now));
    }
  }

  /** The first or only frame of a message is being read. */
  void onMessageBegun(long now) {
    lookForAPause();
    sentAt = open == null ? now : open.began();
  }

  private void challengeFor(Pause pause) {
    open = open == null ? pause : open;
    outbox.sendChallenge();
  }

  /** For the message that is being read. */
  long nanos() {
    return System.nanoTime() - sentAt;
  }
}
