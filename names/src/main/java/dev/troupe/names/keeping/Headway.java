package dev.troupe.names.keeping;

import dev.troupe.process.runtime.StopRequest;

/**
 * The time that a process has in a {@link Shutdown}. Its stop timeout begins anew with each step
 * that it is seen to make, so that work which is going on is not cut short.
 *
 * <p>Invariant: the time ends no sooner than one stop timeout after the beginning, and no later
 * than {@link #MOST_TIMEOUTS} of them.
 */
final class Headway {
  private static final int MOST_TIMEOUTS = 10;

  private final long began;
  private final long timeout;
  private long lookedAt;
  private long steppedAt;
  private int handled;
  private int workDone;
  private boolean wasInMailbox;
  private int workLeftAtStep = StopRequest.IN_MAILBOX;
  private int leastWorkLeft = StopRequest.IN_MAILBOX;

  /**
   * For how long it has had just that least work. Other work may come and go beside a callback that
   * never ends, and such steps must not earn it much.
   */
  private long timeAtLeast;

  Headway(long now, long timeout) {
    began = now;
    lookedAt = now;
    steppedAt = now;
    this.timeout = Math.min(timeout, Long.MAX_VALUE / MOST_TIMEOUTS);
  }

  /**
   * A step is a message that was ahead of the request, or a piece of the remaining work. The first
   * look, which comes at once, may see one that is older.
   *
   * @param takesAllMail if so, its work may grow, and more time would only add to what it loses. A
   *     step must then leave less work than the last
   */
  void look(StopRequest request, long now, boolean takesAllMail) {
    int workLeft = request.workLeft();
    boolean inMailbox = workLeft == StopRequest.IN_MAILBOX;
    int handledNow = request.handled();
    int doneNow = request.workDone();
    boolean hasWorked =
        doneNow != workDone || ((inMailbox || wasInMailbox) && handledNow != handled);
    if (workLeft < leastWorkLeft || (hasWorked && (!takesAllMail || workLeft < workLeftAtStep))) {
      steppedAt = now;
      workLeftAtStep = inMailbox ? workLeftAtStep : workLeft;
    }
    if (workLeft < leastWorkLeft) {
      leastWorkLeft = workLeft;
      timeAtLeast = 0;
    } else if (workLeft == leastWorkLeft && !inMailbox) {
      timeAtLeast += now - lookedAt;
    }
    handled = handledNow;
    workDone = doneNow;
    wasInMailbox = inMailbox;
    lookedAt = now;
  }

  /** How long it has if it gets no further. Its time is up unless this is positive. */
  long timeLeft(long now) {
    long forAStep = timeout - (now - steppedAt);
    long inAll = MOST_TIMEOUTS * timeout - (now - began);
    return Math.min(Math.min(forAStep, inAll), timeout + timeout / 2 - timeAtLeast);
  }

  /** Whether a whole stop timeout has passed since the beginning. */
  boolean isInOvertime(long now) {
    return now - began >= timeout;
  }

  /** Whether it has made a step within half its stop timeout. */
  boolean isGettingOn(long now) {
    return now - steppedAt < timeout / 2;
  }
}
