package dev.troupe.topics.submit;

import dev.troupe.process.schedule.BriefLock;
import java.time.Duration;

/** A {@link RetryAfter} for any thread. It takes no lock while nothing is refused. */
public final class RetryAdvice {
  private final BriefLock lock = new BriefLock();
  private final RetryAfter retryAfter = new RetryAfter();
  private long askedAt;
  private volatile long refusedAt;

  public RetryAdvice(long now) {
    askedAt = now;
    refusedAt = now - RetryAfter.QUIET;
  }

  public void onAdmitted(long now) {
    if (now - refusedAt < RetryAfter.QUIET) {
      lock.run(() -> retryAfter.onAdmitted(stepTo(now)));
    }
  }

  /** Returns how long this request should stay away. */
  public Duration onRefused(long now) {
    return lock.get(
        () -> {
          if (now - refusedAt >= RetryAfter.QUIET) {
            retryAfter.reset();
          }
          refusedAt = now;
          retryAfter.onRefused(stepTo(now));
          return retryAfter.get();
        });
  }

  private long stepTo(long now) {
    long step = Math.clamp(now - askedAt, 0, RetryAfter.LONGEST_STEP);
    askedAt = now;
    return step;
  }
}
