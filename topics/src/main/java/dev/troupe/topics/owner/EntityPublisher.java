package dev.troupe.topics.owner;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.process.runtime.Engine;
import dev.troupe.process.time.Clock;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Publisher;
import dev.troupe.topics.Receipt;
import dev.troupe.topics.Ticket;
import dev.troupe.topics.submit.Submissions;
import dev.troupe.topics.wire.Frame;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What one run of an entity publishes with. It decides which requests are refused for overload. */
final class EntityPublisher<E> implements Publisher<E> {
  /** Refusing is far cheaper than a fan-out, so the entity's mailbox stays well below its bound. */
  static final int MOST_BACKLOG = 2000;

  private final OwnedTopic topic;
  private final Codec codec;
  private final Submissions submissions;
  private final Clock clock;

  EntityPublisher(OwnedTopic topic, Codec codec, Submissions submissions, Clock clock) {
    this.topic = topic;
    this.codec = codec;
    this.submissions = submissions;
    this.clock = clock;
  }

  @Override
  public String id() {
    return topic.id();
  }

  @Override
  public Position publish(E message) {
    return append(null, message, clock.now());
  }

  @Override
  public Receipt publish(E message, Ticket ticket) {
    long now = clock.now();
    Receipt receipt;
    if (findEarlier(ticket, now) instanceof Position first) {
      receipt = new Receipt.Accepted(first, true);
    } else if (Engine.backlogOfCaller() > MOST_BACKLOG) {
      receipt = new Receipt.Overloaded();
    } else if (topic.refusal(now) instanceof Receipt.Overloaded refusal) {
      receipt = refusal;
    } else {
      receipt = new Receipt.Accepted(append(ticket.key(), message, now), false);
    }
    submissions.answer(ticket, receipt);
    return receipt;
  }

  @Override
  public void reject(Ticket ticket, String why) {
    Objects.requireNonNull(why, "why");
    submissions.answer(
        ticket,
        findEarlier(ticket, clock.now()) instanceof Position first
            ? new Receipt.Accepted(first, true)
            : new Receipt.Rejected(why));
  }

  /** The position of the message that has the ticket's key, if the key is known. */
  private @Nullable Position findEarlier(Ticket ticket, long now) {
    return ticket.key() instanceof Key key
        ? act(() -> Optional.ofNullable(topic.find(key, now))).orElse(null)
        : null;
  }

  private Position append(@Nullable Key key, E message, long now) {
    var frame = new Frame(key, message, codec);
    return act(() -> topic.publish(key, frame, now));
  }

  /** Like a send, this is refused to an entity that has been killed or has lost its lease. */
  private static <T> T act(Supplier<T> effect) {
    return Engine.actWith(Void.class, _ -> effect.get());
  }
}
