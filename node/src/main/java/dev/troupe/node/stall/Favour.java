package dev.troupe.node.stall;

import java.time.Duration;

/**
 * Decides when a loop's thread gets a larger share of the cores: while it is behind because it
 * waits for one. No other thread can take its work over, and a loop that stays behind loses the
 * node its streams and its leases. At other times that share would only unbalance the cores.
 */
final class Favour {
  private static final long BEHIND = Duration.ofMillis(10).toNanos();

  /** It has waited for a core for one part of so many of the time. */
  private static final int STARVED_ONE_IN = 4;

  /** A favoured thread shows no need, so this ends by the clock. */
  private static final long LASTS = Duration.ofSeconds(5).toNanos();

  /** Changes the thread's share. */
  interface Share {
    void setLarge(boolean isLarge);
  }

  private final Share share;
  private long lookedAt;
  private long waitedBefore;
  private long neededAt;
  private boolean isOn;

  Favour(Share share, long now, long waited) {
    this.share = share;
    lookedAt = now;
    waitedBefore = waited;
  }

  /**
   * All in nanoseconds.
   *
   * @param waited how long the thread has ever waited for a core
   * @param delay how long a task takes to pass its queue
   */
  void look(long now, long waited, long delay) {
    boolean isNeeded =
        delay >= BEHIND && STARVED_ONE_IN * (waited - waitedBefore) >= now - lookedAt;
    lookedAt = now;
    waitedBefore = waited;
    neededAt = isNeeded ? now : neededAt;
    set(isNeeded || (isOn && now - neededAt < LASTS));
  }

  void end() {
    set(false);
  }

  private void set(boolean on) {
    if (on != isOn) {
      isOn = on;
      share.setLarge(on);
    }
  }
}
