package dev.troupe.names.route;

import dev.troupe.process.time.Alarm;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The one alarm for all the deadlines in a send buffer, whose lock guards this. */
final class Expiry {
  /** Buffered sends that are due within this time of each other expire together. */
  static final long GRAIN = Duration.ofMillis(100).toNanos();

  private final Router router;
  private final Runnable expire;
  private @Nullable Alarm alarm;
  private long ringsAt;

  Expiry(Router router, Runnable expire) {
    this.router = router;
    this.expire = expire;
  }

  /** Sets the alarm for this time, unless it will ring about then or sooner. */
  void noLaterThan(long deadline) {
    if (alarm == null || deadline + GRAIN < ringsAt) {
      cancel();
      ringsAt = deadline;
      alarm = router.after(deadline - router.engine.nanoTime(), expire);
    }
  }

  void cancel() {
    if (alarm != null) {
      alarm.cancel();
      alarm = null;
    }
  }
}
