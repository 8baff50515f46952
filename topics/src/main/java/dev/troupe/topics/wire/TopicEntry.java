package dev.troupe.topics.wire;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.codec.Input;
import dev.troupe.cluster.codec.Output;
import dev.troupe.process.message.Trace;
import dev.troupe.topics.Event;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Update;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One published message on a subscribing node. If it has come as bytes, it is decoded by the first
 * subscriber that looks at it, so the network's thread never runs an application's constructor.
 */
public final class TopicEntry implements Trace.Carrier {
  private static final Logger LOG = LoggerFactory.getLogger(TopicEntry.class);

  /** About what the objects around a message weigh. */
  private static final int OVERHEAD_BYTES = 160;

  private final Position position;
  private final int weight;
  private volatile byte @Nullable [] encoded;
  private volatile @Nullable Update<Object> opened;

  /** Written before {@link #opened}. */
  private @Nullable Trace trace;

  /** For a message that was published on this node, and weighs so much. */
  public TopicEntry(Event.Published<Object> published, int weight) {
    this(published, weight, null);
  }

  TopicEntry(Event.Published<Object> published, int weight, @Nullable Trace trace) {
    this.trace = trace;
    this.position = published.position();
    this.weight = OVERHEAD_BYTES + weight;
    encoded = null;
    opened = published;
  }

  /** For what a {@link Frame} has written. The bytes are let go once they are decoded. */
  public TopicEntry(Position position, byte[] encoded) {
    this.position = position;
    this.weight = OVERHEAD_BYTES + encoded.length;
    this.encoded = encoded;
  }

  private TopicEntry(Update.Unreadable<Object> unreadable) {
    position = unreadable.position();
    weight = OVERHEAD_BYTES;
    opened = unreadable;
  }

  /** An entry is this, and then the message. */
  static void encodeKey(@Nullable Key key, Codec codec, Output out) {
    out.writeByte(key != null ? 1 : 0);
    if (key != null) {
      codec.encodeBriefly(key, out);
    }
  }

  public Position position() {
    return position;
  }

  @Override
  public @Nullable Trace trace() {
    return trace;
  }

  /** About how many bytes of the heap it takes. */
  public int weight() {
    return weight;
  }

  /** What stands for this message with a subscriber whose mailbox is too small for it. */
  public TopicEntry tooLargeFor(Object subscriber, String topic) {
    LOG.warn(
        "{} gets a gap at {} of topic '{}': a message of {} bytes can never fit into its mailbox. Raise its MailboxLimit",
        subscriber,
        position,
        topic,
        weight);
    return new TopicEntry(new Update.Unreadable<>(topic, position));
  }

  /** The message, or word that it is unreadable. Call it only in a subscriber's turn. */
  public Update<Object> open(String topic, Class<?> type, Codec codec) {
    Update<Object> update = opened;
    if (update == null && encoded instanceof byte[] bytes) {
      update = decode(bytes, topic, type, codec);
      opened = update;
      encoded = null;
    }
    return update != null ? update : Objects.requireNonNull(opened);
  }

  private Update<Object> decode(byte[] bytes, String topic, Class<?> type, Codec codec) {
    try {
      Input in = new Input().wrap(bytes, 0, bytes.length);
      Key key = in.readByte() != 0 ? codec.decode(in, Key.class) : null;
      Object message = codec.decode(in, type);
      trace = in.remaining() > 0 ? codec.decode(in, Trace.class) : null;
      return new Event.Published<>(topic, position, key, message);
    } catch (DecodeException failure) {
      LOG.warn(
          "The subscribers of topic '{}' on this node get a gap at {}: {}. Deploy a new type everywhere before you publish it",
          topic,
          position,
          failure.getMessage());
      return new Update.Unreadable<>(topic, position);
    }
  }
}
