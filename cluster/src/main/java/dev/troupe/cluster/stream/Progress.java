package dev.troupe.cluster.stream;

import dev.troupe.cluster.protocol.Lane;
import java.util.ArrayDeque;

/**
 * Watches how fast one outbox drains, and from that sets its window and tells when it is stuck.
 *
 * <p>The window is what the peer acknowledged in a quarter of a second. So however slow the network
 * or the peer, what is under way drains in about that time, and a ping or an urgent frame written
 * behind it waits no longer. The rest of the backlog stays here, where they pass it. To a far peer
 * the period is three round trips, since a window that is acknowledged once a period never grows.
 *
 * <p>A peer may also become far. It acknowledges each half of the smallest window as that arrives,
 * so a larger acknowledgement shows that the link has been idle, and twice as much may follow.
 */
final class Progress {
  static final long SMALLEST_WINDOW_BYTES = 32 << 10;

  /** Bulk bytes under way are ahead of the next live frame, so there are few of them. */
  private static final long SMALL_WINDOW_BYTES = 128 << 10;

  private static final long PERIOD = 250 * Timing.MILLISECOND;
  private static final long FAR = 300 * Timing.MILLISECOND;
  private static final long LOWEST_MARK_BYTES = 1 << 20;
  private static final int WINDOWS_TO_THE_MARK = 4;

  /** At this time, a frame was waiting for all bytes below this position. */
  private record Waiting(long since, long position) {}

  private final StreamOutbox outbox;
  private final boolean carriesSignals;
  private final long largestWindow;
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>(0);
  private long leastWindow = SMALLEST_WINDOW_BYTES;
  private long periodStart;
  private long positionAtPeriodStart;
  private long bytesInLastPeriod;
  private long positionAtTick;
  private long movedAt;
  private volatile long mark = LOWEST_MARK_BYTES;

  Progress(Lane lane, StreamOutbox outbox, long now) {
    this.outbox = outbox;
    carriesSignals = lane == Lane.LIVE;
    largestWindow = lane == Lane.LIVE ? 2 << 20 : SMALL_WINDOW_BYTES;
    periodStart = now;
    movedAt = now;
  }

  long window() {
    long recent = Math.max(bytesInLastPeriod, outbox.acknowledged() - positionAtPeriodStart);
    return Math.clamp(recent, leastWindow, largestWindow);
  }

  void onAcknowledged(long bytes) {
    leastWindow = Math.clamp(2 * bytes, SMALLEST_WINDOW_BYTES, SMALL_WINDOW_BYTES);
  }

  /**
   * All that was under way has been acknowledged, while more waits. So the link has room, and to a
   * far peer the window must not take several periods to find that out.
   */
  void onRanDry(long roundTrip) {
    if (roundTrip >= FAR) {
      bytesInLastPeriod = Math.max(bytesInLastPeriod, Math.min(4 * window(), largestWindow));
    }
  }

  /** A backlog that drains well before {@link #isLate}, for senders to stay under. Any thread. */
  long mark() {
    return mark;
  }

  void tick(long now, long roundTrip) {
    long period = Math.max(PERIOD, 3 * roundTrip);
    long position = outbox.acknowledged();
    if (now - periodStart >= period) {
      long bytes =
          (position - positionAtPeriodStart) * (period / 1000) / ((now - periodStart) / 1000);
      // To win a far peer's window back after a lull would take seconds.
      bytesInLastPeriod = roundTrip >= FAR ? Math.max(bytes, bytesInLastPeriod / 4 * 3) : bytes;
      positionAtPeriodStart = position;
      periodStart = now;
    }
    // Each exchange of a hand-over waits behind the whole bulk backlog, which need only fill the
    // window.
    mark = carriesSignals ? liveMark() : 2 * largestWindow;
    if (position != positionAtTick || outbox.backlog() == 0) {
      positionAtTick = position;
      movedAt = now;
    }
    while (!waiting.isEmpty() && waiting.getFirst().position() <= position) {
      waiting.removeFirst();
    }
    if (carriesSignals && outbox.newestFrame() > position) {
      waiting.addLast(new Waiting(now, outbox.newestFrame()));
    }
  }

  /** A fast lane has room for half a period, or a collection at the peer would congest it. */
  private long liveMark() {
    long usual = Math.clamp(WINDOWS_TO_THE_MARK * window(), LOWEST_MARK_BYTES, 2 * largestWindow);
    return Math.max(usual, bytesInLastPeriod / 2);
  }

  boolean isStuck(long now) {
    return now - movedAt > Timing.PATIENCE;
  }

  boolean isLate(long now) {
    return !waiting.isEmpty() && now - waiting.getFirst().since() > Timing.QUEUEING;
  }
}
