package dev.troupe.process.schedule;

import java.time.Duration;

/**
 * Decides when a loop's thread gets a larger share of the cores: while it is behind because it
 * waits for one. No other thread can take its work over, and a loop that stays behind loses the
 * node its streams and its leases. At other times that share would only unbalance the cores.
 */
public final class Favour {
  private static final long BEHIND = Duration.ofMillis(10).toNanos();

  /** It has waited for a core for one part of so many of the time. */
  private static final int STARVED_ONE_IN = 4;

  /** A favoured thread shows no need, so this ends by the clock. */
  private static final long LASTS = Duration.ofSeconds(5).toNanos();

  private static final long FAR_BEHIND = 3 * BEHIND;

  /** The first look has made its share larger, if that can be done. */
  private static final int LOOKS_UNTIL_STARVED = 2;

  /** Changes the thread's share. */
  public interface Share {
    /** Makes it larger than that of others, or the same again. */
    void setLarge(boolean isLarge);
  }

  private final Share share;
  private long lookedAt;
  private long waitedBefore;
  private long neededAt;
  private boolean isOn;
  private int looksFarBehind;

  /** The arguments are as for {@link #look}. */
  public Favour(Share share, long now, long waited) {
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
  public void look(long now, long waited, long delay) {
    boolean isNeeded =
        delay >= BEHIND && STARVED_ONE_IN * (waited - waitedBefore) >= now - lookedAt;
    lookedAt = now;
    waitedBefore = waited;
    looksFarBehind = isNeeded && delay >= FAR_BEHIND ? looksFarBehind + 1 : 0;
    neededAt = isNeeded ? now : neededAt;
    set(isNeeded || (isOn && now - neededAt < LASTS));
  }

  /** Whether it stays far behind for want of a core, as it does where no share can be changed. */
  public boolean isStarved() {
    return looksFarBehind >= LOOKS_UNTIL_STARVED;
  }

  /** The share is the usual one again. */
  public void end() {
    set(false);
  }

  private void set(boolean on) {
    if (on != isOn) {
      isOn = on;
      share.setLarge(on);
    }
  }
}
