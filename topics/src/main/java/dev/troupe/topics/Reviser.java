package dev.troupe.topics;

import java.util.Collection;

/**
 * Changes what a durable topic has published; see {@link Publisher#reviser}. Use it inside its
 * entity's handlers. It sends each request its receipt. A clearing is published at once, in order
 * with what the handler publishes. The other requests are carried out one at a time after their
 * handlers have returned, and so in later writes.
 *
 * <p>Each change publishes a {@linkplain Revision notice}. Once that is accepted, no history,
 * summary or export that begins later has the earlier form, and the disks wipe it. A subscriber
 * that is catching up may still get it, and then gets the notice too.
 *
 * @param <E> the type of the topic's messages
 */
public interface Reviser<E> {
  /** The most messages that one request may withdraw. */
  int MAX_WITHDRAWN = 100;

  /** The topic has no such message: it has expired, was withdrawn, or never was one. */
  Receipt.Rejected GONE = new Receipt.Rejected("gone");

  /** The message has another form than the one that {@link #replaceIfUnchanged} was given. */
  Receipt.Rejected CHANGED = new Receipt.Rejected("changed");

  /**
   * Gives the message at an offset a new form. The ticket's key tells a retry, as for {@link
   * Publisher#publish(Object, Ticket)}. The new form keeps the stored fields that this version does
   * not know. The request is rejected if they have no place in it, or if it would make the messages
   * of one write larger than a write may be, which is 21 MiB or more.
   *
   * @throws dev.troupe.process.InvalidMessageException if it cannot be encoded, or is too large
   */
  void replace(long offset, E message, Ticket ticket);

  /**
   * The same, but a request that comes late undoes no later one.
   *
   * @param form {@link Revision.Replaced#by} of the message as it was read, or its own offset if it
   *     was as published. With any other the receipt is {@link #CHANGED}
   */
  default void replaceIfUnchanged(long offset, long form, E message, Ticket ticket) {
    throw new UnsupportedOperationException(getClass() + " does not implement replaceIfUnchanged");
  }

  /**
   * Removes messages with all their forms, also those that this version cannot decode. The offset
   * of any replacement stands for its message. The receipt is {@link #GONE} only if all of them
   * are. A full disk does not refuse it.
   *
   * @throws IllegalArgumentException for more than {@link #MAX_WITHDRAWN}
   */
  void withdraw(Collection<Long> offsets, Ticket ticket);

  /**
   * Removes all messages so far, also those that are not exported yet. Whoever lacks some gets a
   * {@link Event.Gap}. A full disk does not refuse it.
   */
  void clear(Ticket ticket);

  /**
   * Gives the topic limits in place of its kind's. It publishes nothing, so the receipt has the
   * position of an earlier message.
   */
  void keep(TopicLimits limits, Ticket ticket);
}
