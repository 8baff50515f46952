package dev.troupe.cluster.protocol;

/**
 * What one node may send to a further seat because the first is late. When all seats are behind,
 * every request is late, and each hedge would put them further behind.
 *
 * <p><b>Invariant:</b> hedges are at most a tenth of the requests that have succeeded, and {@link
 * #BURST} more.
 */
public final class HedgeBudget {
  /** About what a busy node has on its way to one seat when that stops. */
  public static final int BURST = 256;

  private static final int SUCCESSES_A_HEDGE = 10;

  private int credit = BURST * SUCCESSES_A_HEDGE;
  private volatile long spent;

  public void onSuccess(int requests) {
    credit = Math.min(credit + requests, BURST * SUCCESSES_A_HEDGE);
  }

  /** Returns whether one hedge may be sent. */
  public boolean trySpend() {
    if (credit < SUCCESSES_A_HEDGE) {
      return false;
    }
    credit -= SUCCESSES_A_HEDGE;
    spent = spent + 1;
    return true;
  }

  /** How many hedges were sent. Thread-safe. */
  public long spent() {
    return spent;
  }
}
