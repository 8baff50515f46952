package dev.troupe.log.wire;

/**
 * Names one commit: its holder's ballot, and how many commits that holder made before it. Two heads
 * of a name with the same version are equal.
 */
public record Version(Ballot ballot, long number) {
  /** That of a log that was never opened. */
  public static final Version NONE = new Version(Ballot.NONE, 0);

  /** The ballot decides first, so a later holder outweighs an earlier one with more commits. */
  public boolean isAbove(Version other) {
    return ballot.equals(other.ballot) ? number > other.number : ballot.isAbove(other.ballot);
  }

  public Version next() {
    return new Version(ballot, number + 1);
  }
}
