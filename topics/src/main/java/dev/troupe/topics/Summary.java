package dev.troupe.topics;

import org.jspecify.annotations.Nullable;

/**
 * What a list of durable topics shows of one; see {@link Subscribable#summary}.
 *
 * <p>Its count includes messages that a restore from copies of different ages has lost between two
 * others.
 *
 * @param last its newest message, or null if that has expired, is from before the reader's limit,
 *     or cannot be decoded by this node
 * @param unread how many of the messages that it keeps come after the reader's position. Beyond
 *     {@link #EXACT_UP_TO}, it may count notices and withdrawn messages too
 */
public record Summary<E>(Event.@Nullable Published<E> last, long unread) {
  /** Where a topic has been revised, so many messages are counted one by one. */
  public static final int EXACT_UP_TO = 1000;
}
