package dev.troupe.cluster.stream;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * When the pings were sent that a peer has yet to answer. An answer shows that the peer was in
 * reach after its ping left, and says nothing about the moment of its own arrival.
 *
 * <p>One ping in each tick is remembered, and a stream ends before a hundred are waiting.
 */
final class Pings {
  private record Ping(long stamp, long sentAt) {}

  private final ArrayDeque<Ping> unanswered = new ArrayDeque<>();
  private long inReachAt;
  private long quickest = Timing.SILENCE;

  /** The ping whose round trip is to replace the quickest. */
  private @Nullable Ping probe;

  Pings(long now) {
    inReachAt = now;
  }

  void onSent(long stamp, long now) {
    if (unanswered.isEmpty() || now - unanswered.getLast().sentAt >= Timing.TICK) {
      unanswered.add(new Ping(stamp, now));
    }
  }

  /**
   * That ping has left with nothing ahead of it, and with enough behind it to be answered at once.
   * So if it takes longer than the quickest, the peer has become far.
   */
  void onProbe(long stamp, long now) {
    probe = probe == null ? new Ping(stamp, now) : probe;
  }

  void onEcho(long stamp, long now) {
    if (probe instanceof Ping it && it.stamp <= stamp) {
      quickest = Math.min(Timing.SILENCE, now - it.sentAt);
      probe = null;
    }
    while (!unanswered.isEmpty() && unanswered.getFirst().stamp <= stamp) {
      inReachAt = unanswered.removeFirst().sentAt;
      quickest = Math.min(quickest, now - inReachAt);
    }
  }

  /** When the newest answered ping left, or a little earlier. */
  long inReachAt() {
    return inReachAt;
  }

  /**
   * The shortest round trip since the last probe, which had least queueing in it; half a second at
   * most.
   */
  long quickest() {
    return quickest;
  }

  /** Whether all that the peer has said may be too old to vouch for its processes. */
  boolean isStale(long now) {
    return now - inReachAt > Timing.STALENESS;
  }
}
