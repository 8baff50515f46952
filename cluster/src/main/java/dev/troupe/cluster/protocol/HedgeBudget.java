package dev.troupe.cluster.protocol;

/**
 * What one node may send to a further seat because the first is late. When all seats are behind,
 * every request is late, and each hedge would put them further behind.
 *
 * <p><b>Invariant:</b> hedges are at most a fixed part of the requests that have succeeded, and
 * {@link #BURST} more.
 */
public final class HedgeBudget {
  /** About what a busy node has on its way to one seat when that stops. */
  public static final int BURST = 256;

  private final int successesAHedge;
  private int credit;
  private volatile long spent;

  /** For hedges that cost what their requests do. They may be a tenth of those. */
  public HedgeBudget() {
    this(1);
  }

  /** For hedges that each cost as much as so many requests. They may add a tenth to the work. */
  public HedgeBudget(int cost) {
    successesAHedge = 10 * cost;
    credit = BURST * successesAHedge;
  }

  public void onSuccess(int requests) {
    credit = Math.min(credit + requests, BURST * successesAHedge);
  }

  /** Returns whether one hedge may be sent. */
  public boolean trySpend() {
    return trySpend(1);
  }

  /** The same for so many, which are of use only together. */
  public boolean trySpend(int hedges) {
    if (credit < hedges * successesAHedge) {
      return false;
    }
    credit -= hedges * successesAHedge;
    spent = spent + hedges;
    return true;
  }

  /** The part of the {@link #BURST} that is used up, from 0 to 1. */
  public double usedShare() {
    return 1 - (double) credit / (BURST * successesAHedge);
  }

  /** How many hedges were sent. Thread-safe. */
  public long spent() {
    return spent;
  }
}
