package dev.troupe.topics.admission;

import dev.troupe.process.index.KeyedHash;
import dev.troupe.process.schedule.BriefLock;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.submit.RetryAdvice;
import dev.troupe.topics.submit.RetryAfter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Admits requests to a node's durable topics by the bytes that they have in flight. Thread-safe.
 *
 * <p>The <i>window</i> is what the node has lately stored in 0.4 s. So whatever is slow, be it the
 * replicas, the network or the node itself, is kept busy and has no more than that to do.
 *
 * <p>The window holds once a commit is <i>late</i>: that of the request's topic, by the backlog of
 * its replicas, or even the quickest of the node's latest. It is twice as wide for each 0.15 s that
 * this falls short of being late. So a short pause refuses nothing, and neither do slow replicas of
 * other topics. Once all commits have been late, it opens only gradually as some are quick again,
 * or when nothing has been refused for a second.
 *
 * <p>That window is far too wide for one slow replica that a few of the topics need. So a topic
 * whose replicas are late gets an ever smaller part of its requests in, and none after a second.
 */
public final class OwnerAdmission {
  /** So much is always admitted. A node that has so little in flight is not late because of it. */
  static final long LEAST_BYTES = 64 << 10;

  private static final long LATE = Duration.ofMillis(600).toNanos();
  private static final long HOPELESS = Duration.ofSeconds(1).toNanos();
  private static final long IN_TIME = Duration.ofMillis(200).toNanos();
  private static final double DOUBLES_EVERY = Duration.ofMillis(150).toNanos();
  private static final Duration IN_FLIGHT_FOR = Duration.ofMillis(400);
  private static final double RATE_OVER = Duration.ofSeconds(2).toNanos();
  private static final long PERIOD = Duration.ofMillis(100).toNanos();

  /** A wait is forgotten in so many times its length, so the window doubles in 0.6 s at most. */
  private static final int FADES_IN = 4;

  private final AtomicLong inFlight = new AtomicLong();
  private final AtomicLong draws = new AtomicLong();
  private final BriefLock lock = new BriefLock();
  private final RetryAdvice retries;

  private long periodBegan;
  private long storedInPeriod;
  private long quickestInPeriod = Long.MAX_VALUE;

  /** Bytes in a nanosecond. */
  private volatile double rate;

  /** The longest that the quickest commit of a period has lately taken, and when that last held. */
  private volatile long ownWait;

  private volatile long ownWaitAt;

  public OwnerAdmission(long now) {
    periodBegan = now;
    retries = new RetryAdvice(now);
    ownWaitAt = now;
  }

  /** An admitted request has so many bytes on their way to disk. */
  public void onBegun(long bytes) {
    inFlight.addAndGet(bytes);
  }

  /** So many are there, the last of them after {@code took} nanoseconds. */
  public void onStored(long bytes, long took, long now) {
    inFlight.addAndGet(-bytes);
    lock.lock();
    try {
      storedInPeriod += bytes;
      quickestInPeriod = Math.min(quickestInPeriod, took);
      if (now - periodBegan >= PERIOD) {
        endPeriod(now);
      }
    } finally {
      lock.unlock();
    }
  }

  /** Their topic has left this node first. */
  public void onAbandoned(long bytes) {
    inFlight.addAndGet(-bytes);
  }

  public long bytesInFlight() {
    return inFlight.get();
  }

  /** Null if a request is admitted whose topic's replicas are so many nanoseconds behind. */
  public Receipt.@Nullable Overloaded refusal(long replicasWait, long now) {
    long own = ownWait(now);
    long wait = Math.max(own, replicasWait);
    if (wait < IN_TIME || (inFlight.get() <= window(wait) && !isThinnedOut(replicasWait))) {
      retries.onAdmitted(now);
      return null;
    }
    if (own >= replicasWait) {
      ownWaitAt = now;
    }
    long millis = Math.max(retries.onRefused(now).toMillis(), IN_FLIGHT_FOR.toMillis());
    return new Receipt.Overloaded(millis);
  }

  /** For a refusal: whether all topics are slow, and this one not much slower than the quickest. */
  public boolean isFull(long replicasWait, long now) {
    return ownWait(now) >= Math.max(IN_TIME, replicasWait / 2);
  }

  private boolean isThinnedOut(long replicasWait) {
    if (replicasWait <= LATE || inFlight.get() <= LEAST_BYTES) {
      return false;
    }
    double evenlySpread = (draws.addAndGet(KeyedHash.GOLDEN_RATIO) >>> 11) * 0x1p-53;
    return evenlySpread * (HOPELESS - LATE) < replicasWait - LATE;
  }

  private long ownWait(long now) {
    return now - ownWaitAt < RetryAfter.QUIET ? ownWait : 0;
  }

  private double window(long wait) {
    double narrowest = Math.max(LEAST_BYTES, rate * IN_FLIGHT_FOR.toNanos());
    return wait >= LATE ? narrowest : narrowest * Math.pow(2, (LATE - wait) / DOUBLES_EVERY);
  }

  private void endPeriod(long now) {
    long length = now - periodBegan;
    rate = rate + (storedInPeriod - rate * length) / Math.max(RATE_OVER, length);
    long remembered = ownWait(now) - Math.min(length, 2 * PERIOD) / FADES_IN;
    ownWait = Math.max(quickestInPeriod, Math.min(LATE, remembered));
    if (quickestInPeriod >= remembered) {
      ownWaitAt = now;
    }
    periodBegan = now;
    storedInPeriod = 0;
    quickestInPeriod = Long.MAX_VALUE;
  }
}
