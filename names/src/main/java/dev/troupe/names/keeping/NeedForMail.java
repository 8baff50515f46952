package dev.troupe.names.keeping;

/**
 * Finds out whether the work of a process in a {@link Shutdown} depends on messages by name, as
 * when a callee answers that way. The sign is that it gets further just after all senders have been
 * let in, and at no other time. Either may be chance, so the evidence is weighed.
 */
final class NeedForMail {
  private static final int CERTAIN = 3;
  private static final int WEIGHT_OF_A_MISS = 2;

  private int evidence;
  private int workDone;
  private boolean hasJustWorked;
  private boolean isOnTrial;

  /**
   * All have been let in because it was stuck. The next look, which must come soon, judges that.
   */
  void beginTrial() {
    isOnTrial = !hasJustWorked;
  }

  /** Returns true if this look has only ended a trial that showed nothing. */
  boolean look(int workDoneNow) {
    hasJustWorked = workDoneNow != workDone;
    workDone = workDoneNow;
    if (hasJustWorked) {
      evidence = Math.clamp(evidence + (isOnTrial ? 1 : -WEIGHT_OF_A_MISS), 0, CERTAIN);
    }
    boolean wasInVain = isOnTrial && !hasJustWorked;
    isOnTrial = false;
    return wasInVain;
  }

  boolean isOnTrial() {
    return isOnTrial;
  }

  boolean isLikely() {
    return evidence > 0;
  }

  boolean isCertain() {
    return evidence == CERTAIN;
  }

  /** Whether it has done some work since the look before, and will probably need mail for more. */
  boolean isRenewed() {
    return hasJustWorked && isLikely();
  }
}
