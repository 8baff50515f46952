package dev.troupe.topics.wire;

import dev.troupe.cluster.codec.Codec;
import dev.troupe.cluster.codec.DecodeException;
import dev.troupe.cluster.codec.Input;
import dev.troupe.cluster.codec.Output;
import dev.troupe.log.runtime.LogRecord;
import dev.troupe.process.Bytes;
import dev.troupe.process.message.Trace;
import dev.troupe.topics.Event;
import dev.troupe.topics.Key;
import dev.troupe.topics.Position;
import dev.troupe.topics.Revision;
import dev.troupe.topics.Update;
import java.nio.ByteBuffer;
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

  // The bits of an entry's first byte.
  private static final int HAS_KEY_AS_A_RECORD = 1; // Up to folder format 10.
  private static final int HAS_TIME = 2;
  private static final int HAS_REVISION = 4;
  private static final int IS_NOTICE = 8;
  private static final int HAS_KEY = 16;

  /** Enough for the milliseconds until the year 10000. */
  private static final int TIME_BYTES = 6;

  /**
   * What an entry has before its message. Every version can decode it.
   *
   * @param length where the message begins
   */
  public record Front(long millis, @Nullable Key key, @Nullable Revision revision, int length) {
    public static Front of(Bytes entry, Codec codec) {
      return decodeFront(new Input().wrap(entry.toArray(), 0, entry.length()), codec);
    }
  }

  /** Null until a frame is {@linkplain #placeAfter placed}, before any subscriber sees it. */
  private @Nullable Position position;

  private char lowBitsOfOffset;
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

  /** For a frame from another node. */
  TopicEntry(char lowBitsOfOffset, byte[] encoded) {
    this.lowBitsOfOffset = lowBitsOfOffset;
    this.weight = OVERHEAD_BYTES + encoded.length;
    this.encoded = encoded;
  }

  private TopicEntry(Update.Unreadable<Object> unreadable) {
    position = unreadable.position();
    weight = OVERHEAD_BYTES;
    opened = unreadable;
  }

  /** An entry is a byte of flags, room for its time, its key, its revision, and the message. */
  static void encodeFront(@Nullable Key key, @Nullable Revision revision, Codec codec, Output out) {
    int ofRevision = revision == null ? 0 : HAS_REVISION | (revision.isNotice() ? IS_NOTICE : 0);
    out.writeByte(HAS_TIME | (key != null ? HAS_KEY : 0) | ofRevision);
    out.writeByte(0).writeByte(0).writeInt(0);
    if (key != null) {
      codec.encode(key.publisher(), out);
      codec.encode(key.id(), out);
    }
    if (revision != null) {
      codec.encodeBriefly(revision, out);
    }
  }

  /** Reads what {@link #encodeFront} has written, and leaves the message. */
  private static Front decodeFront(Input in, Codec codec) {
    int whole = in.remaining();
    int flags = in.readByte();
    long millis = 0;
    for (int index = 0; (flags & HAS_TIME) != 0 && index < TIME_BYTES; index++) {
      millis = millis << Byte.SIZE | (in.readByte() & 0xff);
    }
    Key key = decodeKey(flags, in, codec);
    Revision revision = (flags & HAS_REVISION) != 0 ? codec.decode(in, Revision.class) : null;
    return new Front(millis, key, revision, whole - in.remaining());
  }

  /** A whole entry, for a message that is encoded already. */
  public static Bytes encode(
      @Nullable Key key, long millis, Revision revision, Bytes message, Codec codec) {
    var out = new Output();
    encodeFront(key, revision, codec, out);
    out.write(message);
    setTime(out.array(), 0, millis);
    return Bytes.copyOf(out.array(), 0, out.size());
  }

  /** See {@link Revision#isNotice}. It decodes nothing. */
  public static boolean isNotice(LogRecord record) {
    return record.payload().length() > 0 && (record.payload().asBuffer().get(0) & IS_NOTICE) != 0;
  }

  /** The same for this one. */
  public boolean isNotice() {
    return encoded instanceof byte[] bytes
        ? bytes.length > 0 && (bytes[0] & IS_NOTICE) != 0
        : opened instanceof Event.Published<Object> published && published.isNotice();
  }

  /** Fills in the time of the entry that begins at {@code from}. */
  static void setTime(byte[] bytes, int from, long millis) {
    for (int index = 0; index < TIME_BYTES; index++) {
      bytes[from + TIME_BYTES - index] = (byte) (millis >>> (Byte.SIZE * index));
    }
  }

  /** A record's entry. One from a folder of format 9 or earlier gets the time of its commit. */
  public static Bytes of(LogRecord record) {
    ByteBuffer stored = record.payload().asBuffer();
    if (!stored.hasRemaining() || (stored.get(0) & HAS_TIME) != 0) {
      return record.payload();
    }
    var dated = ByteBuffer.allocate(stored.remaining() + TIME_BYTES);
    dated.put((byte) (stored.get() | HAS_TIME)).position(1 + TIME_BYTES).put(stored);
    setTime(dated.array(), 0, record.timeMillis());
    return Bytes.copyOf(dated.array());
  }

  public Position position() {
    return Objects.requireNonNull(position);
  }

  /** Completes a frame's position from that of the frame or head before it. */
  public void placeAfter(long epoch, long offset) {
    if (position == null) {
      position = new Position(epoch, offset + (char) (lowBitsOfOffset - offset));
    }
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
    return new TopicEntry(new Update.Unreadable<>(topic, position()));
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

  private static @Nullable Key decodeKey(int flags, Input in, Codec codec) {
    if ((flags & HAS_KEY) != 0) {
      return new Key(codec.decode(in, String.class), codec.decode(in, String.class));
    }
    return (flags & HAS_KEY_AS_A_RECORD) != 0 ? codec.decode(in, Key.class) : null;
  }

  private Update<Object> decode(byte[] bytes, String topic, Class<?> type, Codec codec) {
    try {
      Input in = new Input().wrap(bytes, 0, bytes.length);
      Front front = decodeFront(in, codec);
      Object message = codec.decode(in, type);
      trace = in.remaining() > 0 ? codec.decode(in, Trace.class) : null;
      return new Event.Published<>(
          topic, position(), front.key(), message, front.millis(), front.revision());
    } catch (DecodeException failure) {
      LOG.warn(
          "The subscribers of topic '{}' on this node get a gap at {}: {}. Deploy a new type everywhere before you publish it",
          topic,
          position,
          failure.getMessage());
      return new Update.Unreadable<>(topic, position());
    }
  }
}
