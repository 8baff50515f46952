package dev.troupe.tidewire.gateway;

/**
 * A token bucket that can be overdrawn. A client that is a little too fast is told so, and only one
 * that takes no notice is a flood.
 */
final class Allowance {
  private static final int SECONDS_SAVED_UP = 4;
  private static final int BYTES_PER_FRAME = 1024;

  private final double perNanosecond;
  private final double most;
  private double balance;
  private long countedAt;

  Allowance(int framesPerSecond, long now) {
    perNanosecond = framesPerSecond / 1e9;
    most = (double) framesPerSecond * SECONDS_SAVED_UP;
    balance = most;
    countedAt = now;
  }

  /** A client may save up for longer by {@code stallNanos}, in which its frames were not read. */
  void spend(int bytes, long now, long stallNanos) {
    balance =
        Math.min(most + stallNanos * perNanosecond, balance + (now - countedAt) * perNanosecond);
    balance -= 1 + bytes / BYTES_PER_FRAME;
    countedAt = now;
  }

  /** Gives back what a frame of this size has just cost. */
  void refund(int bytes) {
    balance += 1 + bytes / BYTES_PER_FRAME;
  }

  boolean isOverdrawn() {
    return balance < 0;
  }

  boolean isFlooded() {
    return balance < -most;
  }
}
