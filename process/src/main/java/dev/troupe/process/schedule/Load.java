package dev.troupe.process.schedule;

/** Whether several workers have been awake for a while. The watchdog keeps it up to date. */
final class Load {
  /** The mean is that of about so many ticks. */
  private static final double TICKS = 500;

  /** With 2, a loop on its own thread still woke workers so often that it cost 4% of the CPU. */
  private static final double HIGH_FROM = 3.5;

  private static final double LOW_FROM = 2.5;

  private double awake;
  private volatile boolean isHigh;

  boolean isHigh() {
    return isHigh;
  }

  /** So many workers are awake, so many ticks after the last look. */
  void onLook(int workers, int ticks) {
    awake += (workers - awake) * ticks / TICKS;
    if (isHigh ? awake < LOW_FROM : awake > HIGH_FROM) {
      isHigh = !isHigh;
    }
  }

  /** All workers have slept for some time. */
  void onRest() {
    awake = 0;
    isHigh = false;
  }
}
