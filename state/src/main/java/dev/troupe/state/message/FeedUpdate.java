package dev.troupe.state.message;

import dev.troupe.state.crdt.Row;
import java.util.List;

/**
 * News of the place in one slot of a feed: apply {@code added}, then {@code removed}.
 *
 * @param ticket that of the newest request for the slot that the store had passed by then
 * @param otherType with {@link Phase#ENDED}: what the key holds, if it is of the wrong type
 */
public record FeedUpdate(
    long feed,
    int slot,
    long ticket,
    Phase phase,
    List<Row> added,
    List<Row> removed,
    String otherType) {
  /** How far a place has come. */
  public enum Phase {
    /** Some rows have not been sent yet. */
    LOADING,
    /** With this, the follower has what the replica has. */
    CURRENT,
    /** The replica will send no more of this place. */
    ENDED,
    /** Nor of any other in the feed, as it does not answer for the shard. */
    FEED_ENDED
  }

  /** The last of a feed. */
  public static FeedUpdate feedEnded(long feed) {
    return new FeedUpdate(feed, 0, 0, Phase.FEED_ENDED, List.of(), List.of(), "");
  }
}
