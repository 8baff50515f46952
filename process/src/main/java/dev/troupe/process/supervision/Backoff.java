package dev.troupe.process.supervision;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * How long a failed child stays down. The wait doubles with each failure in a row, and starts over
 * once the child has run for {@code max}.
 *
 * <p>Waiting spreads restarts out. If fewer than the {@link RestartLimit} allows then fit in its
 * period, the child is retried for ever, at this pace.
 *
 * @param first the wait after the first failure
 * @param max the longest wait
 * @param jitter from 0 to 1: each wait is shortened by a random share of up to this much, so that
 *     children that failed together do not return together
 */
public record Backoff(Duration first, Duration max, double jitter) {
  /** Restart at once, as in OTP. */
  public static final Backoff NONE = new Backoff(Duration.ZERO, Duration.ZERO, 0);

  /** Checks the bounds. */
  public Backoff {
    if (first.isNegative() || max.compareTo(first) < 0 || !(jitter >= 0 && jitter <= 1)) {
      throw new IllegalArgumentException(
          "A backoff needs 0 <= first <= max and a jitter from 0 to 1, not %s, %s and %s"
              .formatted(first, max, jitter));
    }
  }

  /** From {@code first} up to {@code max}, with a jitter of one half. */
  public static Backoff between(Duration first, Duration max) {
    return new Backoff(first, max, 0.5);
  }

  /** The wait after {@code failures} failures in a row, counting from 1. */
  public Duration delay(int failures, RandomGenerator random) {
    double nanos =
        Math.min(
            Math.scalb((double) NANOSECONDS.convert(first), failures - 1),
            NANOSECONDS.convert(max));
    return Duration.ofNanos((long) (nanos * (1 - jitter * random.nextDouble())));
  }
}
