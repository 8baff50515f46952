package dev.troupe.log.runtime;

/**
 * How much time has surely passed between two blocks with records. In a time of day, a step of the
 * clock looks like a silence, so a stamp's lowest bit tells them apart.
 *
 * <p><b>Invariant:</b> a stamp is even only if its holder's steady clock vouches that the time
 * since the last records has passed, or at least so much of it as keys are needed.
 */
final class Stamps {
  private Stamps() {}

  /**
   * That of the next block. It is at most a millisecond ahead of {@code nowMillis}.
   *
   * @param steadyMillis for so long the time of day has had no step
   */
  static long after(long ofLastRecords, long nowMillis, long steadyMillis, long keyMillis) {
    boolean isVouchedFor = steadyMillis > keyMillis || nowMillis - ofLastRecords <= steadyMillis;
    return isVouchedFor ? nowMillis + (nowMillis & 1) : nowMillis | 1;
  }

  static long millisBetween(long earlier, long next) {
    return (next & 1) == 0 ? Math.max(0, next - earlier) : 0;
  }
}
