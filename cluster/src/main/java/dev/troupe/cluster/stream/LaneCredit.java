package dev.troupe.cluster.stream;

import dev.troupe.cluster.protocol.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * How much of what has come on one lane is acknowledged. A peer sends only a window beyond that, so
 * a receiver that is full makes it wait by acknowledging less. For the network's thread.
 *
 * <p>A lane that stands still for 3 s counts as broken, so a peer that waits gets one byte of
 * credit in each tick.
 */
final class LaneCredit {
  private final Lane lane;
  private final StreamInbox inbox;

  /** At most one for each receiver. */
  private final List<Predicate<Lane>> holds = new ArrayList<>(0);

  private long granted;

  LaneCredit(Lane lane, StreamInbox inbox) {
    this.lane = lane;
    this.inbox = inbox;
  }

  void holdWhile(Predicate<Lane> isFull) {
    if (!holds.contains(isFull) && isFull.test(lane)) {
      holds.add(isFull);
    }
  }

  /** The position to acknowledge now. */
  long grant() {
    if (!holds.isEmpty()) {
      holds.removeIf(isFull -> !isFull.test(lane));
    }
    granted = holds.isEmpty() ? inbox.received() : granted;
    return granted;
  }

  /** Returns whether it has been holding back, so that the peer needs to hear of it. */
  boolean tick() {
    boolean isOwing = !holds.isEmpty() && granted < inbox.received();
    granted += isOwing ? 1 : 0;
    return isOwing;
  }
}
