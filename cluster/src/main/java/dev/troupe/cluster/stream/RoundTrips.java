package dev.troupe.cluster.stream;

import java.util.ArrayDeque;

/**
 * Tells when a live frame and its answer together take too long. A watch on a dead process is due
 * within 5 s, but queues twice: on its way there, and as a signal on its way back. {@link Progress}
 * bounds only each way by itself.
 *
 * <p>A signal is queued as its watch is delivered. So it is no later than the newest frame that the
 * peer has when it acknowledges the watch, and has all but arrived once that frame is reached.
 */
final class RoundTrips {
  /**
   * Enough for any watch or link. A large message may take its time, if nothing waits behind it.
   */
  private static final int WATCH_BYTES = 256;

  private record Mark(long since, long position) {}

  private final StreamOutbox outbox;
  private final StreamInbox inbox;
  private final ArrayDeque<Mark> outward = new ArrayDeque<>(0);
  private final ArrayDeque<Mark> homeward = new ArrayDeque<>(0);
  private final ArrayDeque<Mark> announced = new ArrayDeque<>(0);
  private long peersNewestFrame;

  /** Each says that the peer queued all frames beyond its position after its time. */
  private final ArrayDeque<Mark> echoed = new ArrayDeque<>(0);

  private volatile long caughtUpAt;

  RoundTrips(StreamOutbox outbox, StreamInbox inbox, long now) {
    caughtUpAt = now;
    this.outbox = outbox;
    this.inbox = inbox;
  }

  void onStatus(StreamControl.Status status) {
    peersNewestFrame = Math.max(peersNewestFrame, status.newestLiveFrame());
  }

  /** The last status has answered a ping that left at that time. */
  void onEcho(long sentAt) {
    if (!echoed.isEmpty() && echoed.getLast().position() == peersNewestFrame) {
      echoed.removeLast();
    }
    if (echoed.isEmpty() || echoed.getLast().since() != sentAt) {
      echoed.addLast(new Mark(sentAt, peersNewestFrame));
    }
    catchUp();
  }

  /** The peer queued the frame that is being delivered after this time, by this node's clock. */
  long caughtUpAt() {
    catchUp();
    return caughtUpAt;
  }

  /** From any thread. All live frames that the peer had queued by this time have been delivered. */
  long lastCaughtUpAt() {
    return caughtUpAt;
  }

  private void catchUp() {
    while (!echoed.isEmpty() && echoed.getFirst().position() < inbox.delivered()) {
      caughtUpAt = echoed.removeFirst().since();
    }
  }

  void tick(long now) {
    catchUp();
    long acknowledged = outbox.acknowledged();
    while (!outward.isEmpty() && outward.getFirst().position() <= acknowledged) {
      homeward.addLast(new Mark(outward.removeFirst().since(), peersNewestFrame));
    }
    while (!homeward.isEmpty() && homeward.getFirst().position() <= inbox.received()) {
      homeward.removeFirst();
    }
    announced.removeIf(mark -> mark.position() <= inbox.received());
    if (peersNewestFrame > inbox.received()) {
      announced.addLast(new Mark(now, peersNewestFrame));
    }
    long newest = Math.min(outbox.written(), outbox.newestFrame() + WATCH_BYTES);
    if (newest > acknowledged) {
      outward.addLast(new Mark(now, newest));
    }
  }

  boolean isLate(long now) {
    Mark oldest = homeward.isEmpty() ? outward.peekFirst() : homeward.getFirst();
    return oldest != null && now - oldest.since() > Timing.ROUND_TRIP;
  }

  /** The peer has given up on a frame by now, but a cut may keep it from saying so. */
  boolean isPeerLate(long now) {
    return !announced.isEmpty() && now - announced.getFirst().since() > Timing.QUEUEING;
  }
}
