package dev.troupe.topics;

import dev.troupe.process.InvalidMessageException;

/** An entity's own end of its topic. Use it inside the entity's handlers. */
public interface Publisher<E> {
  /** The id of the entity and its topic. */
  String id();

  /**
   * Gives a message the next position, retains it, and sends it once to each subscribing node. It
   * never waits, and is never refused.
   *
   * @throws InvalidMessageException if the message cannot be encoded, or is too large
   */
  Position publish(E message);

  /**
   * Publishes for somebody who has {@linkplain EntityTopic#submit asked}, and sends them the
   * receipt. Under overload it is refused. If the ticket's key is that of a recent message, the
   * receipt has that one's position, and nothing is published.
   *
   * @return the same receipt
   * @throws InvalidMessageException if the message cannot be encoded, or is too large
   */
  Receipt publish(E message, Ticket ticket);

  /**
   * Tells somebody who has asked that the entity will not publish it. But if the ticket's key is
   * that of a retained message, this is a retry of what has been published, and the receipt has
   * that one's position.
   */
  void reject(Ticket ticket, String why);
}
