package dev.troupe.topics.admission;

import dev.troupe.topics.submit.RetryAfter;
import java.time.Duration;

/**
 * Admits work by how long work is waiting. Its user keeps one <i>probe</i> at a time in the queues
 * that admitted work goes through, and a <i>round</i> lasts from one probe's start to the next's.
 *
 * <p>Up to twice the rate of the last calm is <i>usual</i>. Usual traffic that waits is probably
 * behind something else, such as a recovery or a collection, and refusing it would shorten nothing.
 * So the limits that the user gives hold only for more than that. For usual traffic a probe is late
 * after half a second, and its target is an eighth of a second.
 *
 * <p>So is up to twice {@linkplain #onPeersCalm what a peer has in calm}. Most of a node's work
 * comes from its peers, and no refusal here lessens that. So a slow node that has seen no calm
 * would otherwise refuse its own requests for good. For the same reason it bears far longer waits
 * while a peer {@linkplain #keepsUp keeps up} with as many requests: then it is this node that is
 * slow, and its clients are better served late than not at all.
 *
 * <p>All is admitted until probes have been late for a quarter of a second, or for 2,048 requests
 * of a flood. From then on it is <i>shedding</i>: a round admits only a <i>window</i> of requests,
 * which widens or narrows until a probe takes the target time. So no burst can pile up work, and
 * the queues never run dry. That ends after a second without a refusal.
 *
 * <p>Retries have a window of their own, which always aims at the user's target. So they get what
 * new requests leave, and cause no further refusals, whose retries would prolong an overload.
 *
 * <p>It reads no clock, and its user guards it. Times are nanoseconds.
 */
public final class AdmissionWindow {
  /** The backlog of a collection or of a burst is worked off sooner. */
  private static final long HICCUP = Duration.ofMillis(250).toNanos();

  /** A flood is no hiccup, and would pile up seconds of work in that time. */
  private static final long SHORTEST_STEP = HICCUP / 2048;

  /** In calm. A probe costs a packet each way. */
  private static final long BETWEEN_PROBES = Duration.ofMillis(20).toNanos();

  /** A probe shows the window of the round before, so a larger step would overshoot. */
  private static final double LARGEST_STEP = 1.4;

  /** More requests than come in a round. */
  private static final int WIDE_OPEN = 8192;

  /** However few requests there are, they may be heavy ones. */
  private static final long ALWAYS_LATE = Duration.ofMillis(500).toNanos();

  /** The target for usual traffic. On cores that other work fills, a probe takes less. */
  private static final long USUAL_TARGET = ALWAYS_LATE / 4;

  /** These two take their places while only this node is slow. A request has 3 s in all. */
  private static final long LATE_IF_ALONE = Duration.ofMillis(1200).toNanos();

  private static final long TARGET_IF_ALONE = LATE_IF_ALONE / 2;

  /** So while new requests do not fit, they have nearly all the room. */
  private static final int LEAST_WINDOW_FOR_A_RETRY = 32;

  /** So while they fit easily, retries get on even if other work keeps probes over the target. */
  private static final int MOST_NEW_FOR_A_RETRY = 4;

  /** The rate of calm is the mean of about so long. */
  private static final long USUAL_OVER = Duration.ofSeconds(4).toNanos();

  /** The survivors of a failure take over the requests of up to half of the nodes. */
  private static final int USUAL_RISE = 2;

  private static final double SECOND = Duration.ofSeconds(1).toNanos();

  private final long late;
  private final int windowsInACrowd;
  private final long target;
  private int narrowest;

  private boolean isProbeOut;
  private long probeBegan;
  private long lastProbeTook;
  private boolean wasLastProbeLate;

  /** New requests in this round. */
  private int asked;

  private int admittedRetries;

  /** Requests in a nanosecond, as of the last time without shedding. */
  private double calmRate;

  /** The highest such rate that a peer has lately told. */
  private double peersCalmRate;

  /** Whether the last peer that has answered keeps up with at least half of this node's rate. */
  private boolean isAlone;

  private long askedAt;
  private long lull;

  /** After a pause, its requests all come in the next round. */
  private long lullBeforeRound;

  private long lateFor;

  private boolean isShedding;
  private double window;
  private double retryWindow;
  private long refusedAt;
  private final RetryAfter retryAfter = new RetryAfter();

  /**
   * One that admits all so far.
   *
   * @param late a probe that takes longer is late, if a crowd more than usual has come meanwhile
   * @param windowsInACrowd how many of the narrowest windows that is
   * @param target how long a probe should take under an overload that is not usual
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

  /** The requests in a second of this node's own last calm. */
  long calmPerSecond() {
    return Math.round(calmRate * SECOND);
  }

  /** Whether it is being asked, and admits all with no long wait. */
  boolean keepsUp(long now) {
    long wait = isProbeOut ? Math.max(lastProbeTook, now - probeBegan) : lastProbeTook;
    return !isShedding(now) && wait <= USUAL_TARGET && now - askedAt <= USUAL_TARGET;
  }

  /** Takes another node's {@link #calmPerSecond} and {@link #keepsUp}. */
  void onPeersCalm(long perSecond, boolean keepsUp) {
    peersCalmRate = Math.max(peersCalmRate, perSecond / SECOND);
    isAlone = keepsUp && USUAL_RISE * perSecond / SECOND >= calmRate;
  }

  /** Whether to take on one request. After this, see whether to {@link #beginProbe}. */
  public boolean admits(boolean isRetry, long now) {
    return admits(isRetry, true, now);
  }

  /** The same, but it is refused in any case unless it {@code hasRoom} further on. */
  boolean admits(boolean isRetry, boolean hasRoom, long now) {
    lull = Math.max(0, now - askedAt);
    long step = Math.min(lull, RetryAfter.LONGEST_STEP);
    askedAt = now;
    asked += isRetry ? 0 : 1;
    if (!isShedding(now)) {
      isShedding = false;
      retryAfter.reset();
    }
    if (!hasRoom && !isShedding) {
      isShedding = true;
      window = WIDE_OPEN;
      retryWindow = 1;
    }
    if (!hasRoom || (isShedding && (isRetry ? admittedRetries >= retryWindow : asked > window))) {
      refusedAt = now;
      retryAfter.onRefused(step);
      return false;
    }
    lookForOverload(now, step);
    admittedRetries += isRetry ? 1 : 0;
    retryAfter.onAdmitted(step);
    return true;
  }

  /** Returns whether a round begins. Then send a probe, and call {@link #endProbe} in the end. */
  public boolean beginProbe(long now) {
    long age = now - probeBegan;
    boolean isDue =
        isShedding
            ? age >= target || asked >= window || admittedRetries >= retryWindow
            : age >= BETWEEN_PROBES && asked >= narrowest;
    if (isProbeOut || !isDue) {
      return false;
    }
    if (isShedding) {
      resizeWindows(now);
    } else if (lastProbeTook <= late) {
      calmRate += (asked - calmRate * age) / Math.max(USUAL_OVER, age);
    }
    peersCalmRate -= peersCalmRate * age / Math.max(USUAL_OVER, age);
    isProbeOut = true;
    probeBegan = now;
    lullBeforeRound = lull;
    asked = 0;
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
      wasLastProbeLate = isLate(lastProbeTook, now);
    }
  }

  /** Whether it has refused a request in the last second. */
  public boolean isShedding(long now) {
    return isShedding && now - refusedAt < RetryAfter.QUIET;
  }

  /** See {@link RetryAfter}. */
  public Duration retryAfter() {
    return retryAfter.get();
  }

  private void resizeWindows(long now) {
    window = Math.max(narrowest, window * changeTowards(aim(now)));
    double spare =
        admittedRetries >= retryWindow || lastProbeTook > target
            ? retryWindow * changeTowards(target)
            : retryWindow;
    double least = Math.max(1, asked / MOST_NEW_FOR_A_RETRY);
    retryWindow = Math.min(Math.max(spare, least), window / LEAST_WINDOW_FOR_A_RETRY);
  }

  private double changeTowards(long wait) {
    double change = Math.sqrt((double) wait / Math.max(1, lastProbeTook));
    return Math.clamp(change, 1 / LARGEST_STEP, LARGEST_STEP);
  }

  /** Also while it sheds, since a window that is not used widens without end. */
  private void lookForOverload(long now, long step) {
    boolean isLate = wasLastProbeLate || (isProbeOut && isLate(now - probeBegan, now));
    lateFor = isLate ? lateFor + Math.max(isFlood(now) ? SHORTEST_STEP : 0, step) : 0;
    if (lateFor >= HICCUP) {
      double carriedInCalm = Math.max(narrowest, usualRate() * aim(now));
      window = isShedding ? Math.min(window, carriedInCalm) : carriedInCalm;
      isShedding = true;
      lateFor = 0;
      retryWindow = 1;
      refusedAt = now;
    }
  }

  private boolean isLate(long wait, long now) {
    return wait > (isFlood(now) ? late : isAlone ? LATE_IF_ALONE : ALWAYS_LATE);
  }

  private boolean isFlood(long now) {
    return asked >= usual(now) + windowsInACrowd * narrowest;
  }

  private long aim(long now) {
    return asked > usual(now) ? target : isAlone ? TARGET_IF_ALONE : USUAL_TARGET;
  }

  /** Up to how many requests are usual for this round so far. */
  private double usual(long now) {
    return USUAL_RISE * usualRate() * (lullBeforeRound + now - probeBegan);
  }

  private double usualRate() {
    return Math.max(calmRate, peersCalmRate);
  }
}
