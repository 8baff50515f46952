package dev.troupe.state.message;

import dev.troupe.state.fact.Row;
import java.util.List;

/**
 * News on one feed: apply {@code added}, then {@code removed}.
 *
 * @param otherType with {@link Phase#ENDED}: what the key holds, if it is of the wrong type
 */
public record Update(long feed, Phase phase, List<Row> added, List<Row> removed, String otherType) {
  /** How far a feed has come. */
  public enum Phase {
    /** Some rows have not been sent yet. */
    LOADING,
    /** With this, the follower has what the replica has. */
    CURRENT,
    /** The replica will send no more. */
    ENDED
  }

  /** The last of a feed. */
  public static Update ended(long feed, String otherType) {
    return new Update(feed, Phase.ENDED, List.of(), List.of(), otherType);
  }
}
