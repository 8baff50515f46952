package dev.troupe.topics.runtime;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.process.Behavior;
import dev.troupe.process.Bytes;
import dev.troupe.process.Context;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.wire.Frame;

/** The entity of a topic to which anybody may publish. */
record PlainEntity(Publisher<Object> publisher, Class<?> type, Codec codec)
    implements Behavior<PlainEntity.Publish> {
  /** Its only message. */
  record Publish(Bytes message, Ticket ticket) {}

  @Override
  public void onMessage(Context<Publish> self, Publish request) {
    Object message;
    try {
      message = codec.decode(request.message().toArray(), type);
    } catch (DecodeException unreadable) {
      publisher.reject(
          request.ticket(),
          "The owner's node has declared this topic for %s, and cannot read the message: %s"
              .formatted(type.getName(), unreadable.getMessage()));
      return;
    }
    publisher.publish(new Frame.Verbatim(message, request.message()), request.ticket());
  }

  @SuppressWarnings("unchecked") // A topic's frames take a verbatim message for one of its type.
  static PlainEntity of(Publisher<?> publisher, Class<?> type, Codec codec) {
    return new PlainEntity((Publisher<Object>) publisher, type, codec);
  }
}
