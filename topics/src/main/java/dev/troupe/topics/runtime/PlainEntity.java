package dev.troupe.topics.runtime;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.topics.Gatekeeper;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.wire.Frame;
import org.jspecify.annotations.Nullable;

/** The entity of a topic to which anybody may publish. */
final class PlainEntity<E> implements Behavior<PlainEntity.Publish> {
  /** Its only message. */
  record Publish(Bytes message, Ticket ticket) {}

  private final Publisher<E> publisher;
  private final Class<E> type;
  private final Codec codec;
  private final Gatekeeper.@Nullable Factory<E> gatekeepers;
  private @Nullable Gatekeeper<E> gatekeeper;

  PlainEntity(
      Publisher<E> publisher,
      Class<E> type,
      Codec codec,
      Gatekeeper.@Nullable Factory<E> gatekeepers) {
    this.publisher = publisher;
    this.type = type;
    this.codec = codec;
    this.gatekeepers = gatekeepers;
  }

  @Override
  public void onMessage(Context<Publish> self, Publish request) {
    E message;
    try {
      message = codec.decode(request.message().toArray(), type);
    } catch (DecodeException unreadable) {
      publisher.reject(
          request.ticket(),
          "The owner's node has declared this topic for %s, and cannot read the message: %s"
              .formatted(type.getName(), unreadable.getMessage()));
      return;
    }
    if (gatekeepers == null) {
      publish(new Frame.Verbatim(message, request.message()), request.ticket());
    } else {
      gatekeeper = gatekeeper != null ? gatekeeper : gatekeepers.make(self, publisher);
      gatekeeper.onRequest(message, request.ticket());
    }
  }

  @SuppressWarnings("unchecked") // A topic's frames take a verbatim message for one of its type.
  private void publish(Frame.Verbatim message, Ticket ticket) {
    ((Publisher<Object>) publisher).publish(message, ticket);
  }
}
