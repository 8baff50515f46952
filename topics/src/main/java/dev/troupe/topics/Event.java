package dev.troupe.topics;

import dev.troupe.process.Reason;
import org.jspecify.annotations.Nullable;

/**
 * What a subscriber is told. Messages come once and in order, with a {@link Gap} before every hole.
 * That order holds within one subscription, and not between it and what the entity sends directly.
 */
public sealed interface Event<E> {
  /** The topic's id. */
  String topic();

  /**
   * One message, with its publisher's key if it had one.
   *
   * @param timeMillis when it was published, since 1970. It is never less than that of the message
   *     before it, unless that is a notice
   * @param revision null unless a {@link Reviser} has made or changed it
   */
  record Published<E>(
      String topic,
      Position position,
      @Nullable Key key,
      E message,
      long timeMillis,
      @Nullable Revision revision)
      implements Event<E>, Update<E> {
    /** One that is as it was published. */
    public Published(
        String topic, Position position, @Nullable Key key, E message, long timeMillis) {
      this(topic, position, key, message, timeMillis, null);
    }

    /** One with the time 0, such as for a test. */
    public Published(String topic, Position position, @Nullable Key key, E message) {
      this(topic, position, key, message, 0);
    }

    /** See {@link Revision#isNotice}. */
    public boolean isNotice() {
      return revision != null && revision.isNotice();
    }
  }

  /**
   * The subscriber has caught up, at this position. It comes after the subscription's first replay,
   * which has all that was accepted before the subscription began, in the form that it then had or
   * a later one, and again after each {@link Suspended} or {@link Gap}, unless that is for one
   * {@linkplain Cause#UNREADABLE unreadable} message.
   */
  record Live<E>(String topic, Position position) implements Event<E> {}

  /**
   * The topic's owner is out of reach. It comes within 5 s. Nothing has been lost so far, and what
   * is published meanwhile will be fetched.
   */
  record Suspended<E>(String topic, Reason reason) implements Event<E>, Update<E> {}

  /**
   * Messages may have been missed for good. All that is still retained follows.
   *
   * @param position the subscriber's new one. The next message is the one after it.
   */
  record Gap<E>(String topic, Position position, Cause cause) implements Event<E> {}

  /** Why there is a gap. */
  enum Cause {
    /** The messages are retained no longer. */
    EVICTED,
    /**
     * The position's epoch is not the topic's. It has been lost, or the position is not genuine.
     */
    NEW_EPOCH,
    /** The position is past the topic's newest message, or before the subscriber's limit. */
    INVALID_POSITION,
    /**
     * This node cannot decode the message at the gap's position, or it is larger than the
     * subscriber's whole mailbox. The node logs why.
     */
    UNREADABLE
  }
}
