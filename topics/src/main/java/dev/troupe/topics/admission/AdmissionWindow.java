package dev.troupe.topics.admission;

import dev.troupe.topics.Receipt;
import java.time.Duration;

/**
 * Admits work by how long work is waiting. Its user keeps one <i>probe</i> at a time in the queues
 * that admitted work goes through, and a <i>round</i> lasts from one probe's start to the next's.
 *
 * <p>A probe is <i>late</i> if it has waited while a crowd of requests was admitted, or for half a
 * second. A trickle that waits is behind something else, such as a recovery, and refusing it would
 * only add to its delay.
 *
 * <p>All is admitted until probes have been late for a quarter of a second, or for 8,192 requests.
 * From then on it is <i>shedding</i>: a round admits only a <i>window</i> of requests, which widens
 * or narrows until a probe takes the target time. So no burst can pile up work, and the queues
 * never run dry. That ends after a second without a refusal.
 *
 * <p>Retries have a narrower window of their own. So once the new requests fit, the retries of an
 * overload do not cause further refusals, whose retries would prolong it.
 *
 * <p>It reads no clock, and its user guards it. Times are nanoseconds.
 */
public final class AdmissionWindow {
  /** The shortest wait that a refusal asks for. */
  static final Duration SOONEST_RETRY =
      Duration.ofMillis(new Receipt.Overloaded().retryAfterMillis());

  private static final long LATEST_RETRY = Duration.ofSeconds(30).toNanos();

  /** The backlog of a collection or of a burst is worked off sooner. */
  private static final long HICCUP = Duration.ofMillis(250).toNanos();

  /** No more of the time between two requests counts, so a pause or a lull proves nothing. */
  private static final long LONGEST_STEP = Duration.ofMillis(5).toNanos();

  /** A flood is no hiccup, and would pile up seconds of work in that time. */
  private static final long SHORTEST_STEP = HICCUP / 8192;

  /** In calm. A probe costs a packet each way. */
  private static final long BETWEEN_PROBES = Duration.ofMillis(20).toNanos();

  private static final long QUIET = Duration.ofSeconds(1).toNanos();

  /** A probe shows the window of the round before, so a larger step would overshoot. */
  private static final double LARGEST_STEP = 1.4;

  /** Retries are put off further while over one request is refused for so many admitted. */
  private static final int ADMITTED_FOR_EACH_REFUSED = 4;

  /** However few requests there are, they may be heavy ones. */
  private static final long ALWAYS_LATE = Duration.ofMillis(500).toNanos();

  private static final int NEW_REQUESTS_FOR_EACH_RETRY = 8;

  private final long late;
  private final int windowsInACrowd;
  private final long target;
  private int narrowest;

  private boolean isProbeOut;
  private long probeBegan;
  private long lastProbeTook;
  private boolean wasLastProbeLate;
  private int admitted;
  private int admittedRetries;

  private long askedAt;
  private long lateFor;

  private boolean isShedding;
  private double window;
  private long refusedAt;
  private long retryAfter;

  /**
   * One that admits all so far.
   *
   * @param late a probe that takes longer is late, if a crowd has been admitted meanwhile
   * @param windowsInACrowd how many of the narrowest windows that is
   * @param target how long a probe should take under overload
   * @param narrowest see {@link #setNarrowest}
   */
  public AdmissionWindow(
      Duration late, int windowsInACrowd, Duration target, int narrowest, long now) {
    this.windowsInACrowd = windowsInACrowd;
    this.late = late.toNanos();
    this.target = target.toNanos();
    this.narrowest = narrowest;
    probeBegan = now - BETWEEN_PROBES;
    askedAt = now;
  }

  /** So many requests are always admitted in a round, and in calm no fewer are worth a probe. */
  public void setNarrowest(int requests) {
    narrowest = requests;
  }

  /** Whether to take on one request. After this, see whether to {@link #beginProbe}. */
  public boolean admits(boolean isRetry, long now) {
    long step = Math.clamp(now - askedAt, 0, LONGEST_STEP);
    askedAt = now;
    if (!isShedding(now)) {
      lookForOverload(now, step);
    }
    if (isShedding && isWindowUsed(isRetry)) {
      refusedAt = now;
      retryAfter = Math.min(LATEST_RETRY, retryAfter + step);
      return false;
    }
    admitted++;
    admittedRetries += isRetry ? 1 : 0;
    retryAfter = Math.max(0, retryAfter - step / ADMITTED_FOR_EACH_REFUSED);
    return true;
  }

  /** Returns whether a round begins. Then send a probe, and call {@link #endProbe} in the end. */
  public boolean beginProbe(long now) {
    long age = now - probeBegan;
    boolean isDue =
        isShedding
            ? age >= target || isWindowUsed()
            : age >= BETWEEN_PROBES && admitted >= narrowest;
    if (isProbeOut || !isDue) {
      return false;
    }
    if (isShedding && (lastProbeTook > target || isWindowUsed())) {
      double change = Math.sqrt((double) target / Math.max(1, lastProbeTook));
      window = Math.max(narrowest, window * Math.clamp(change, 1 / LARGEST_STEP, LARGEST_STEP));
    }
    isProbeOut = true;
    probeBegan = now;
    admitted = 0;
    admittedRetries = 0;
    return true;
  }

  /** Whether a probe has begun, and not ended. */
  public boolean isProbeOut() {
    return isProbeOut;
  }

  /** The probe has got through, if one was out. Without any queue that would take {@code way}. */
  public void endProbe(long now, long way) {
    if (isProbeOut) {
      isProbeOut = false;
      lastProbeTook = now - probeBegan - way;
      wasLastProbeLate = isLate(lastProbeTook);
    }
  }

  /** Whether it has refused a request in the last second. */
  public boolean isShedding(long now) {
    return isShedding && now - refusedAt < QUIET;
  }

  /**
   * How long a refused request should stay away: about as long as this overload has gone on. So
   * after a short one all get through soon, and a long one is not fed by its own retries.
   */
  public Duration retryAfter() {
    return Duration.ofNanos(Math.max(SOONEST_RETRY.toNanos(), retryAfter));
  }

  private void lookForOverload(long now, long step) {
    boolean isLate = wasLastProbeLate || (isProbeOut && isLate(now - probeBegan));
    lateFor = isLate ? lateFor + Math.max(SHORTEST_STEP, step) : 0;
    isShedding = lateFor >= HICCUP;
    retryAfter = 0;
    if (isShedding) {
      lateFor = 0;
      window = narrowest;
      refusedAt = now;
    }
  }

  private boolean isWindowUsed() {
    return isWindowUsed(false) || isWindowUsed(true);
  }

  private boolean isWindowUsed(boolean ofRetries) {
    int used =
        ofRetries ? admittedRetries * NEW_REQUESTS_FOR_EACH_RETRY : admitted - admittedRetries;
    return used >= window;
  }

  private boolean isLate(long wait) {
    return wait > (admitted >= windowsInACrowd * narrowest ? late : ALWAYS_LATE);
  }
}
