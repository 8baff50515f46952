package dev.troupe.process.supervision;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * At most {@code restarts} restarts within any {@code period}. Every attempt counts, at the moment
 * of the failure that calls for it. The time that a failed start took is no part of any period, so
 * starts that hang use the limit up like those that throw. Children that die because another node
 * was lost count together as one, unless they keep dying: see {@link RestartBudget}.
 */
public record RestartLimit(int restarts, Duration period) {
  /** One restart in five seconds, as in OTP. */
  public static final RestartLimit DEFAULT = new RestartLimit(1, Duration.ofSeconds(5));

  /** Checks the bounds. Zero restarts means giving up at the first failure. */
  public RestartLimit {
    if (restarts < 0 || !period.isPositive()) {
      throw new IllegalArgumentException(
          "A restart limit needs 0 or more restarts in a positive period, not %d in %s"
              .formatted(restarts, period));
    }
  }

  @Override
  public String toString() {
    return "%d restarts in %d ms".formatted(restarts, TimeUnit.MILLISECONDS.convert(period));
  }
}
