package dev.troupe.tidewire.chat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the posts of one node that await their room's answer. That bounds every queue on the way
 * there and back, also those in the network and on other nodes, which no session can see.
 *
 * <p>A post counts for a second at most, so that neither a dead room nor a dead session holds on to
 * its place. It takes no lock: a race miscounts a few posts for that long.
 */
final class OpenPosts {
  /** About a sixth of a second of a node's best rate, so that a hiccup refuses nobody. */
  static final int LIMIT = 16_384;

  private static final long PERIOD = Duration.ofMillis(500).toNanos();

  private record Periods(long start, AtomicInteger current, AtomicInteger previous) {}

  private volatile Periods periods;

  OpenPosts(long now) {
    periods = new Periods(now, new AtomicInteger(), new AtomicInteger());
  }

  boolean isFull(long now) {
    Periods latest = at(now);
    return latest.current.get() + latest.previous.get() >= LIMIT;
  }

  /** Counts a post. Run the result when it has been answered. */
  Runnable open(long now) {
    AtomicInteger count = at(now).current;
    count.incrementAndGet();
    return count::decrementAndGet;
  }

  private Periods at(long now) {
    Periods latest = periods;
    long age = now - latest.start;
    if (age >= PERIOD) {
      var previous = age < 2 * PERIOD ? latest.current : new AtomicInteger();
      latest = new Periods(now, new AtomicInteger(), previous);
      periods = latest;
    }
    return latest;
  }
}
