package dev.troupe.topics;

import java.util.List;

/**
 * One page of a topic's {@linkplain Subscribable#history earlier messages}.
 *
 * @param messages oldest first, and with none left out. A page ends before one that this node
 *     cannot decode, and the request for the next fails with that position.
 * @param more whether older ones can be had, by asking for those before the first of these
 * @param lost whether messages are missing between these and the position that was asked for, as
 *     after a restore from copies of different ages. The last page also says so of older ones that
 *     every disk has lost
 * @param expired whether older ones may have been asked for that are beyond a limit. It is false
 *     with {@code more}. A topic in memory does not know where it began, and so mostly says yes
 */
public record History<E>(
    List<Event.Published<E>> messages, boolean more, boolean lost, boolean expired) {
  /** The most messages that a page may be asked for. */
  public static final int MAX_MESSAGES = 1000;

  /** A page has no older message than the one that takes it to so many bytes. */
  public static final int ENOUGH_BYTES = 256 << 10;

  /** Makes the list immutable. */
  public History {
    messages = List.copyOf(messages);
  }

  /** A page with nothing missing before or after it. */
  public History(List<Event.Published<E>> messages, boolean more) {
    this(messages, more, false, false);
  }
}
