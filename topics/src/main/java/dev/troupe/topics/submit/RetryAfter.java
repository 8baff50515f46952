package dev.troupe.topics.submit;

import dev.troupe.topics.Receipt;
import java.time.Duration;

/**
 * How long a refused request should stay away: about as long as this overload has gone on. So after
 * a short one all get through soon, and a long one is not fed by its own retries.
 *
 * <p>Its user guards it. A <i>step</i> is the nanoseconds since the request before.
 */
public final class RetryAfter {
  /** The shortest wait that a refusal asks for. */
  public static final Duration SOONEST =
      Duration.ofMillis(new Receipt.Overloaded().retryAfterMillis());

  /** No more of the time between two requests counts, so a pause or a lull proves nothing. */
  public static final long LONGEST_STEP = Duration.ofMillis(5).toNanos();

  /** An overload is over after so long without a refusal. */
  public static final long QUIET = Duration.ofSeconds(1).toNanos();

  private static final long LATEST = Duration.ofSeconds(30).toNanos();

  /** It grows while over one request is refused for so many admitted. */
  private static final int ADMITTED_FOR_EACH_REFUSED = 4;

  /**
   * An overload that has pushed the wait so far is no hiccup, and its retries will not fit either.
   * Left at a few seconds, they would take the room of new requests, also after its end.
   */
  private static final long LONGEST_OF_A_HICCUP = Duration.ofSeconds(2).toNanos();

  private long nanos;
  private long lasted;

  public void onRefused(long step) {
    nanos = Math.min(LATEST, nanos + step);
    lasted += step;
  }

  public void onAdmitted(long step) {
    nanos = Math.max(0, nanos - step / ADMITTED_FOR_EACH_REFUSED);
    lasted = nanos == 0 ? 0 : lasted + step;
  }

  public void reset() {
    nanos = 0;
    lasted = 0;
  }

  public Duration get() {
    long wait = nanos > LONGEST_OF_A_HICCUP ? Math.max(nanos, lasted / 4 * 3) : nanos;
    return Duration.ofNanos(Math.clamp(wait, SOONEST.toNanos(), LATEST));
  }
}
