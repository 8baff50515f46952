package dev.troupe.log.wire;

/**
 * One attempt to open a log. No two attempts have the same ballot, and a higher one fences off all
 * lower ones.
 *
 * @param round about the time of day in microseconds, so that a first attempt is seldom too low.
 *     Safety does not depend on that
 * @param proposer drawn at random by each start of a node, or 0 for a {@linkplain Floor sweep}
 */
public record Ballot(long round, long proposer) {
  /** Below every ballot that is used. */
  public static final Ballot NONE = new Ballot(0, 0);

  /** Two sweeps may have the same, since they commit only empty heads. */
  public static Ballot ofSweep(long wallMillis) {
    return new Ballot(Math.max(1, wallMillis * 1000), 0);
  }

  /** About the time of day when it was drawn. */
  public long millis() {
    return round / 1000;
  }

  public boolean isOfSweep() {
    return proposer == 0;
  }

  public boolean isAbove(Ballot other) {
    return round != other.round ? round > other.round : proposer > other.proposer;
  }

  public Ballot max(Ballot other) {
    return other.isAbove(this) ? other : this;
  }
}
