package dev.troupe.topics.runtime;

import dev.troupe.process.Behavior;
import dev.troupe.process.Context;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Ticket;

/** The entity of a topic to which anybody may publish. */
record PlainEntity<E>(Publisher<E> publisher, Class<E> type)
    implements Behavior<PlainEntity.Publish> {
  /** Its only message. */
  record Publish(Object message, Ticket ticket) {}

  @Override
  public void onMessage(Context<Publish> self, Publish request) {
    if (type.isInstance(request.message())) {
      publisher.publish(type.cast(request.message()), request.ticket());
    } else {
      publisher.reject(
          request.ticket(), "The owner's node has declared this topic for " + type.getName());
    }
  }
}
