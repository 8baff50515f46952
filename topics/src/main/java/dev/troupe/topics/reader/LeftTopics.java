package dev.troupe.topics.reader;

import dev.troupe.topics.Position;
import org.jspecify.annotations.Nullable;

/**
 * The topics that a reader has left last, newest first, each with the position that it had reached.
 * A reader learns of a leave a little late, and so may have read on beyond the next join.
 */
public final class LeftTopics {
  private static final int MOST = 16;

  private final String topic;
  private final Position reached;
  private @Nullable LeftTopics earlier;

  /** Puts a topic in front of the earlier ones, and forgets the oldest if there are too many. */
  public LeftTopics(String topic, Position reached, @Nullable LeftTopics earlier) {
    this.topic = topic;
    this.reached = reached;
    this.earlier = earlier;
    LeftTopics last = this;
    for (int count = 1; count < MOST && last.earlier != null; count++) {
      last = last.earlier;
    }
    last.earlier = null;
  }

  /**
   * The position that was reached in a topic if that is known to be later, or else {@code limit}.
   * The offsets of two epochs cannot be compared. Even if they begin at the time of day, a clock
   * may be wrong.
   */
  public Position laterOf(String wanted, Position limit) {
    Position latest = limit;
    for (LeftTopics each = this; each != null; each = each.earlier) {
      if (each.topic.equals(wanted)
          && each.reached.epoch() == limit.epoch()
          && each.reached.offset() > latest.offset()) {
        latest = each.reached;
      }
    }
    return latest;
  }

  /** The position at which a topic was left last, if it cannot be compared with {@code limit}. */
  public @Nullable Position perhapsLaterThan(String wanted, Position limit) {
    for (LeftTopics each = this; each != null; each = each.earlier) {
      if (each.topic.equals(wanted)) {
        return each.reached.epoch() == limit.epoch() ? null : each.reached;
      }
    }
    return null;
  }
}
