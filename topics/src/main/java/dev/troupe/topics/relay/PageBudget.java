package dev.troupe.topics.relay;

import dev.troupe.process.spi.DeliveryEngine;
import dev.troupe.topics.log.TopicLog;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Says how large the pages of this node's readers may be. A reader that goes at a slow client's
 * pace holds its page for long, and no mailbox counts that. The more is held, the smaller the next
 * pages are, so a crowd of such readers costs a few kilobytes each. Thread-safe.
 */
final class PageBudget {
  /** A page also has one message at least, however large that is. */
  private static final int SMALLEST = 4 << 10;

  private final DeliveryEngine engine;

  /** Pages are halved for each such share of the mailboxes' budget that is held, but the first. */
  private final int shares;

  private final AtomicLong held = new AtomicLong();

  PageBudget(DeliveryEngine engine, int shares) {
    this.shares = shares;
    this.engine = engine;
  }

  /** A reader has begun to go through a page, and calls {@link #release} at its end. */
  void hold(int bytes) {
    held.addAndGet(bytes);
  }

  void release(int bytes) {
    held.addAndGet(-bytes);
  }

  /** Pages that have yet to be taken up are mail, so that counts too once there is much of it. */
  int largestPage() {
    long budget = engine.mailboxBudgetBytes();
    long pressure = held.get() + Math.max(0, engine.mailboxBytes() - budget / 4);
    int halvings = Math.clamp(pressure / Math.max(1, budget / shares) - 1, 0, Integer.SIZE - 1);
    return Math.max(SMALLEST, TopicLog.LARGEST_PAGE >> halvings);
  }
}
