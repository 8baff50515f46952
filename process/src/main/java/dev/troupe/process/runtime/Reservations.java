package dev.troupe.process.runtime;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The weight of messages that have been promised room on this node, and that its budget does not
 * count yet. Many nodes may ask at once, and must not all be promised the same room. The lock of
 * the {@link Overdrafts} guards this.
 *
 * <p>A mailbox does not know which of its letters were promised. So a promise counts as far as its
 * mailbox has not grown by that much, until the second review after it.
 */
final class Reservations {
  private static final long BETWEEN_RECOUNTS = Duration.ofMillis(100).toNanos();

  private record Promised(long backlogBefore, long bytes) {
    long missingFrom(Mailbox<?> mailbox) {
      return Math.clamp(backlogBefore + bytes - mailbox.backlogBytes(), 0, bytes);
    }
  }

  private Map<Mailbox<?>, Promised> older = new HashMap<>();
  private Map<Mailbox<?>, Promised> recent = new HashMap<>();
  private long outstanding;
  private long nextRecountAt = Long.MIN_VALUE;

  /** Ask this before the budget, or what arrives between the two questions is missed by both. */
  long outstandingBytes(long now) {
    if (now >= nextRecountAt) {
      nextRecountAt = now + BETWEEN_RECOUNTS;
      outstanding = missing(older) + missing(recent);
    }
    return outstanding;
  }

  void add(Mailbox<?> mailbox, long bytes) {
    recent.merge(
        mailbox,
        new Promised(mailbox.backlogBytes(), bytes),
        (first, more) -> new Promised(first.backlogBefore, first.bytes + more.bytes));
    outstanding += bytes;
  }

  void renew(Mailbox<?> mailbox) {
    if (older.remove(mailbox) instanceof Promised first) {
      recent.merge(
          mailbox, first, (more, _) -> new Promised(first.backlogBefore, first.bytes + more.bytes));
    }
  }

  void onReview() {
    older = recent;
    recent = new HashMap<>();
  }

  private static long missing(Map<Mailbox<?>, Promised> promises) {
    return promises.entrySet().stream()
        .mapToLong(promise -> promise.getValue().missingFrom(promise.getKey()))
        .sum();
  }
}
