package dev.troupe.process.schedule;

/**
 * Since when a subscriber has been owed a piece of work, in one {@code int}. It says when the work
 * came to this node or fell due, to a millisecond, and how long its <i>way</i> was before that, to
 * a quarter of a second. Dates wrap around, and can be compared if they are under a day apart.
 */
public final class WorkDate {
  /** The date of work that has no deadline. */
  public static final int NONE = 0;

  private static final int TICK_BITS = 20;
  private static final int WAY_BITS = 4;
  private static final int WAY_MASK = (1 << WAY_BITS) - 1;
  private static final long WAY_STEP_NANOS = 250_000_000;

  /** A longer way counts as one of so many nanoseconds, so that it alone makes no node late. */
  private static final long LONGEST_WAY = 3_000_000_000L;

  private WorkDate() {}

  /** For work that begins at this time. */
  public static int of(long arrival) {
    return of(arrival, 0);
  }

  /** For work that has come, or will fall due, at {@code arrival}, after so many nanoseconds. */
  public static int of(long arrival, long way) {
    int steps = (int) Math.ceilDiv(Math.clamp(way, 0, LONGEST_WAY), WAY_STEP_NANOS);
    return ticks(arrival - steps * WAY_STEP_NANOS) | (steps + 1);
  }

  /** The one that has been owed for longer. Either may be {@link #NONE}. */
  public static int older(int one, int other) {
    return one == NONE || (other != NONE && other - one < 0) ? other : one;
  }

  /** The date, but not before {@code limit} if there is one. */
  public static int notBefore(int date, int limit) {
    return date != NONE && limit != NONE && date - limit < 0 ? limit : date;
  }

  /** The date of the same work, had it begun so many nanoseconds later. */
  public static int later(int date, long nanos) {
    return date + ticks(nanos);
  }

  /** For how many nanoseconds the work has been owed, with its way. */
  public static long age(int date, long now) {
    return date == NONE ? 0 : (long) (ticks(now) - (date & ~WAY_MASK)) << (TICK_BITS - WAY_BITS);
  }

  /** For how many nanoseconds it has waited on this node. */
  public static long waited(int date, long now) {
    return date == NONE ? 0 : age(date, now) - ((date & WAY_MASK) - 1) * WAY_STEP_NANOS;
  }

  private static int ticks(long nanos) {
    return (int) (nanos >> TICK_BITS) << WAY_BITS;
  }
}
