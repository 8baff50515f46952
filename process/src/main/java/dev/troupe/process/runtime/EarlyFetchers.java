package dev.troupe.process.runtime;

import java.util.concurrent.Semaphore;

/**
 * Limits how many of a node's signals may {@linkplain LastWords.Fetch fetch} before they have to.
 * If a crowd ends at once, its messages are late only because the look-ups are busy. A fetch costs
 * more than a look-up, so one for each would make them later still. Thread-safe.
 */
final class EarlyFetchers {
  /** It is low because all nodes may fetch from the same one. */
  private static final int MOST_AT_ONCE = 32;

  private final Semaphore places = new Semaphore(MOST_AT_ONCE);

  /** Whether there is a place for one more, which must then {@link #leave} once. */
  boolean tryEnter() {
    return places.tryAcquire();
  }

  void leave() {
    places.release();
  }
}
