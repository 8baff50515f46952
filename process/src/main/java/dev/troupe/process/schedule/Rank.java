package dev.troupe.process.schedule;

/**
 * A class of work, together with how often it has been passed on, in one small number. Each thread
 * has the rank of what it is doing, and what it sends gets the {@linkplain #next next}.
 *
 * <pre>
 * 0         live, and so is all that follows
 * 1 to 3    signal: its maker, the signal itself, and what its handler sends
 * 4 to 20   recovery; what follows 20 is live again
 * </pre>
 */
public final class Rank {
  /** The rank of live work. */
  public static final int LIVE = 0;

  /** The rank of whatever makes signals. */
  public static final int SIGNAL = 1;

  /** The rank with which recovery begins. */
  public static final int RECOVERY = 4;

  /** Every rank fits into so many bits. */
  public static final int BITS = 5;

  private static final int LAST = RECOVERY + 16;

  /** A task's thread has a field instead, which is quicker to set for each message. */
  private static final ThreadLocal<int[]> OF_OTHER_THREAD =
      ThreadLocal.withInitial(() -> new int[] {LIVE});

  private Rank() {}

  /** The rank of the calling thread. */
  public static int current() {
    TaskThread worker = TaskThread.current();
    return worker != null ? worker.rank() : OF_OTHER_THREAD.get()[0];
  }

  /** The rank of what the calling thread sends or spawns. */
  public static int next() {
    return after(current());
  }

  /** The rank one hop on. */
  public static int after(int rank) {
    return rank == LIVE || rank >= LAST ? LIVE : rank + 1;
  }

  /**
   * The rank of a signal that the calling thread makes. It has a deadline, so is never recovery.
   */
  public static int ofSignal() {
    return current() == LIVE ? LIVE : after(SIGNAL);
  }

  /** The queue in which work of this rank waits. */
  public static Priority priority(int rank) {
    return rank == LIVE ? Priority.LIVE : rank < RECOVERY ? Priority.SIGNAL : Priority.RECOVERY;
  }

  /** Gives the calling thread a rank, and returns the one that it had. */
  public static int exchange(int rank) {
    TaskThread worker = TaskThread.current();
    int before;
    if (worker != null) {
      before = worker.rank();
      worker.setRank(rank);
    } else {
      int[] own = OF_OTHER_THREAD.get();
      before = own[0];
      own[0] = rank;
    }
    return before;
  }

  /** Runs {@code body} with this rank. */
  public static void run(int rank, Runnable body) {
    int outer = exchange(rank);
    try {
      body.run();
    } finally {
      exchange(outer);
    }
  }
}
