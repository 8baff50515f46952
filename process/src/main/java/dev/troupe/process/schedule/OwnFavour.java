package dev.troupe.process.schedule;

import java.time.Duration;

/**
 * The {@link Favour} of a platform thread that works in rounds, and so has no queue that another
 * could probe. A round's time stands for the delay. For that thread alone.
 */
public final class OwnFavour implements AutoCloseable {
  private static final long BETWEEN_LOOKS_NANOS = Duration.ofMillis(250).toNanos();

  private final Favour favour;
  private long lookedAt = System.nanoTime();
  private long longestRound;

  /** For the calling thread. */
  public OwnFavour() {
    favour =
        new Favour(
            ThreadPriorities.shareOfCaller(), lookedAt, ThreadPriorities.waitedNanosOfCaller());
  }

  /** A round that began at this {@link System#nanoTime} has ended. */
  public void onRound(long began) {
    long now = System.nanoTime();
    longestRound = Math.max(longestRound, now - began);
    if (now - lookedAt >= BETWEEN_LOOKS_NANOS) {
      favour.look(now, ThreadPriorities.waitedNanosOfCaller(), longestRound);
      lookedAt = now;
      longestRound = 0;
    }
  }

  @Override
  public void close() {
    favour.end();
  }
}
