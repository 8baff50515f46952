package dev.troupe.cluster.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.troupe.cluster.protocol.Lane;
import dev.troupe.cluster.view.Address;
import dev.troupe.cluster.view.Member;
import dev.troupe.process.NodeId;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The bytes on a connection: {@link #PREAMBLE}, then records. A record is a type of 1 byte, the
 * length of its body in 4, and the body; numbers are big-endian. The body of a segment is a lane in
 * 1 byte, a position in 8, and that lane's bytes from there. Any other body is a {@link
 * StreamControl}, to whose end later versions may add fields.
 */
final class WireFormat {
  static final byte[] PREAMBLE = "TROUPE\r\n".getBytes(US_ASCII);
  static final List<Lane> LANES = List.of(Lane.values());
  static final int RECORD_HEADER_BYTES = 5;
  static final int SEGMENT_HEADER_BYTES = 9;
  static final int MAX_CONTROL_BYTES = 8 << 10;

  static final byte SEGMENT = 0;
  private static final byte STATUS = 1;
  private static final byte HELLO = 2;
  private static final byte READY = 3;
  private static final byte ATTACH = 4;
  private static final byte END = 5;
  private static final byte REFUSE = 6;
  private static final byte WARNING = 7;

  private static final int MAX_REASON_CHARACTERS = 500;

  private WireFormat() {}

  static byte[] segmentHeader(Lane lane, long position, int length) {
    return record(SEGMENT, SEGMENT_HEADER_BYTES, length)
        .put((byte) lane.ordinal())
        .putLong(position)
        .array();
  }

  static byte[] encode(StreamControl control) {
    return switch (control) {
      case StreamControl.Status(long stamp, long echo, long[] received, long newestLiveFrame) -> {
        var out = record(STATUS, Long.BYTES * (3 + received.length), 0);
        out.putLong(stamp).putLong(echo);
        for (long position : received) {
          out.putLong(position);
        }
        yield out.putLong(newestLiveFrame).array();
      }
      case StreamControl.Warning _ -> record(WARNING, 0, 0).array();
      case StreamControl.Hello hello -> encodeHello(hello);
      case StreamControl.Ready _ -> record(READY, 0, 0).array();
      case StreamControl.Attach(long stream, long serial) ->
          record(ATTACH, 2 * Long.BYTES, 0).putLong(stream).putLong(serial).array();
      case StreamControl.End(String reason, boolean isStopping) ->
          (isStopping ? withReason(END, reason, 1).put((byte) 1) : withReason(END, reason, 0))
              .array();
      case StreamControl.Refuse(String reason, long view, long namesake) ->
          withReason(REFUSE, reason, 2 * Long.BYTES).putLong(view).putLong(namesake).array();
    };
  }

  static StreamControl decode(byte type, ByteBuffer in) {
    try {
      return switch (type) {
        case STATUS ->
            new StreamControl.Status(
                in.getLong(),
                in.getLong(),
                new long[] {in.getLong(), in.getLong(), in.getLong(), in.getLong()},
                in.getLong());
        case WARNING -> new StreamControl.Warning();
        case HELLO -> decodeHello(in);
        case READY -> new StreamControl.Ready();
        case ATTACH -> new StreamControl.Attach(in.getLong(), in.getLong());
        case END -> new StreamControl.End(getText(in), in.hasRemaining() && in.get() == 1);
        case REFUSE -> new StreamControl.Refuse(getText(in), in.getLong(), in.getLong());
        default -> throw new MalformedException("it sent a record of the unknown type " + type);
      };
    } catch (BufferUnderflowException _) {
      throw new MalformedException("it sent a record of type " + type + " that is too short");
    }
  }

  private static byte[] encodeHello(StreamControl.Hello hello) {
    Member member = hello.member();
    byte[] texts = texts(hello.cluster(), member.name(), member.zone(), member.address().host());
    return record(HELLO, 3 * Integer.BYTES + 2 * Long.BYTES + texts.length, 0)
        .putInt(hello.oldestVersion())
        .putInt(hello.newestVersion())
        .putLong(member.id().incarnation())
        .putInt(member.address().port())
        .put(texts)
        .putLong(hello.founding())
        .array();
  }

  private static StreamControl.Hello decodeHello(ByteBuffer in) {
    int oldest = in.getInt();
    int newest = in.getInt();
    long incarnation = in.getLong();
    int port = in.getInt();
    String cluster = getText(in);
    var id = new NodeId(getText(in), incarnation);
    String zone = getText(in);
    var address = new Address(getText(in), port);
    long founding = in.hasRemaining() ? in.getLong() : 0;
    return new StreamControl.Hello(
        oldest, newest, cluster, new Member(id, address, zone), founding);
  }

  /** A record that begins with a reason, and has room for {@code more} bytes after it. */
  private static ByteBuffer withReason(byte type, String reason, int more) {
    String line = reason.replaceAll("\\p{Cntrl}", " ");
    byte[] text = texts(line.substring(0, Math.min(line.length(), MAX_REASON_CHARACTERS)));
    return record(type, text.length + more, 0).put(text);
  }

  /** A buffer for a record, without the {@code following} bytes that are written separately. */
  private static ByteBuffer record(byte type, int length, int following) {
    return ByteBuffer.allocate(RECORD_HEADER_BYTES + length).put(type).putInt(length + following);
  }

  private static byte[] texts(String... texts) {
    var out = ByteBuffer.allocate(MAX_CONTROL_BYTES / 2);
    for (String text : texts) {
      byte[] bytes = text.getBytes(UTF_8);
      if (Character.BYTES + bytes.length > out.remaining()) {
        throw new IllegalArgumentException("'" + text + "' is too long for a name");
      }
      out.putChar((char) bytes.length).put(bytes);
    }
    byte[] all = new byte[out.position()];
    out.get(0, all);
    return all;
  }

  private static String getText(ByteBuffer in) {
    byte[] bytes = new byte[in.getChar()];
    in.get(bytes);
    // Texts end up in the log, where a stranger must not be able to forge lines.
    return new String(bytes, UTF_8).replaceAll("\\p{Cntrl}", "?");
  }
}
