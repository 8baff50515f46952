package dev.troupe.tidewire.gateway;

import dev.troupe.tidewire.gateway.LongPauses.Pause;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How long a client's frames may have waited before they are read. It runs on the event loop.
 *
 * <p>Invariant: after a long pause of this node, each frame counts as sent before it, until the
 * client has answered a ping that followed the pause. An empty socket would not prove that, since
 * the client's kernel may hold more.
 */
final class SocketWait {
  private final LongPauses pauses;
  private final Outbox outbox;
  private @Nullable Pause seen;

  /** The earliest pause that the client has not answered for. */
  private @Nullable Pause open;

  private long sentAt;
  private @Nullable DatedPings pings;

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

  /** Posts follow the answer to this, so none is older. */
  void onSignIn(Duration longestWay) {
    pings = new DatedPings(System.nanoTime(), longestWay);
  }

  void pingIfDue(long now) {
    if (pings != null && pings.takeDue(now) instanceof Frame ping) {
      outbox.ping(ping);
    }
  }

  void onPong(ByteBuf content) {
    if (pings != null) {
      pings.onPong(content);
    }
  }

  /** Whether the message that is being read may have taken longer than a key allows. */
  boolean mayHaveOutlastedAKey() {
    return pings != null && !pings.isFresh(System.nanoTime());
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
