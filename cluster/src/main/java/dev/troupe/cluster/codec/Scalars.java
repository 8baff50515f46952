package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import dev.troupe.process.message.Scalar;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.UUID;

/** The encoding of the built-in classes that have no parts. */
final class Scalars {
  private Scalars() {}

  static void write(Output out, Scalar scalar, Object value) {
    switch (scalar) {
      case BOOLEAN -> out.writeByte((Boolean) value ? Kind.TRUE : Kind.FALSE);
      case BYTE -> out.writeByte(Kind.BYTE).writeSigned((Byte) value);
      case SHORT -> out.writeByte(Kind.SHORT).writeSigned((Short) value);
      case CHARACTER -> out.writeByte(Kind.CHARACTER).writeSigned((Character) value);
      case INTEGER -> out.writeByte(Kind.INTEGER).writeSigned((Integer) value);
      case LONG -> out.writeByte(Kind.LONG).writeSigned((Long) value);
      case FLOAT -> out.writeByte(Kind.FLOAT).writeInt(Float.floatToIntBits((Float) value));
      case DOUBLE -> out.writeByte(Kind.DOUBLE).writeLong(Double.doubleToLongBits((Double) value));
      case STRING -> Text.write(out, (String) value);
      case BYTES -> write(out, (Bytes) value);
      case DURATION -> write(out, (Duration) value);
      case INSTANT -> write(out, (Instant) value);
      case UUID -> write(out, (UUID) value);
      case BIG_INTEGER -> writeSized(out, Kind.BIG_INTEGER, ((BigInteger) value).toByteArray());
      case BIG_DECIMAL -> write(out, (BigDecimal) value);
      case LOCAL_DATE -> writeAsText(out, Kind.LOCAL_DATE, value);
      case LOCAL_TIME -> writeAsText(out, Kind.LOCAL_TIME, value);
      case LOCAL_DATE_TIME -> writeAsText(out, Kind.LOCAL_DATE_TIME, value);
      case OFFSET_DATE_TIME -> writeAsText(out, Kind.OFFSET_DATE_TIME, value);
      case ZONED_DATE_TIME -> writeAsText(out, Kind.ZONED_DATE_TIME, value);
    }
  }

  /** Reads what follows the kind of a scalar. */
  static Object read(int kind, Input in) {
    return switch (kind) {
      case Kind.FALSE -> false;
      case Kind.TRUE -> true;
      case Kind.BYTE -> (byte) in.readSigned();
      case Kind.SHORT -> (short) in.readSigned();
      case Kind.CHARACTER -> (char) in.readSigned();
      case Kind.INTEGER -> (int) in.readSigned();
      case Kind.LONG -> in.readSigned();
      case Kind.FLOAT -> Float.intBitsToFloat(in.readInt());
      case Kind.DOUBLE -> Double.longBitsToDouble(in.readLong());
      case Kind.UTF8 -> Text.read(in);
      case Kind.BYTES -> readBytes(in);
      default -> readSized(kind, in);
    };
  }

  static void writeSized(Output out, int kind, byte[] content) {
    out.writeByte(kind).writeVarint(content.length).write(content, 0, content.length);
  }

  private static void write(Output out, Bytes bytes) {
    out.writeByte(Kind.BYTES).writeVarint(bytes.length()).write(bytes);
  }

  private static void write(Output out, Duration duration) {
    out.writeByte(Kind.DURATION).writeVarint(Long.BYTES + Integer.BYTES);
    out.writeLong(duration.getSeconds()).writeInt(duration.getNano());
  }

  private static void write(Output out, Instant instant) {
    out.writeByte(Kind.INSTANT).writeVarint(Long.BYTES + Integer.BYTES);
    out.writeLong(instant.getEpochSecond()).writeInt(instant.getNano());
  }

  private static void write(Output out, UUID id) {
    out.writeByte(Kind.UUID).writeVarint(2 * Long.BYTES);
    out.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
  }

  private static void write(Output out, BigDecimal number) {
    byte[] unscaled = number.unscaledValue().toByteArray();
    out.writeByte(Kind.BIG_DECIMAL).writeVarint(Integer.BYTES + unscaled.length);
    out.writeInt(number.scale()).write(unscaled, 0, unscaled.length);
  }

  private static void writeAsText(Output out, int kind, Object value) {
    writeSized(out, kind, value.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static Bytes readBytes(Input in) {
    int length = in.readCount();
    return Bytes.copyOf(in.array(), in.advance(length), length);
  }

  private static Object readSized(int kind, Input in) {
    int length = in.readCount();
    try {
      return parse(kind, ByteBuffer.wrap(in.array(), in.advance(length), length));
    } catch (BufferUnderflowException
        | ArithmeticException
        | DateTimeException
        | NumberFormatException invalid) {
      throw new DecodeException("A value of kind " + kind + " is invalid", invalid);
    }
  }

  private static Object parse(int kind, ByteBuffer content) {
    return switch (kind) {
      case Kind.UTF16 -> content.asCharBuffer().toString();
      case Kind.DURATION -> Duration.ofSeconds(content.getLong(), content.getInt());
      case Kind.INSTANT -> Instant.ofEpochSecond(content.getLong(), content.getInt());
      case Kind.UUID -> new UUID(content.getLong(), content.getLong());
      case Kind.BIG_INTEGER -> integer(content);
      case Kind.BIG_DECIMAL -> {
        int scale = content.getInt();
        yield new BigDecimal(integer(content), scale);
      }
      case Kind.LOCAL_DATE -> LocalDate.parse(text(content));
      case Kind.LOCAL_TIME -> LocalTime.parse(text(content));
      case Kind.LOCAL_DATE_TIME -> LocalDateTime.parse(text(content));
      case Kind.OFFSET_DATE_TIME -> OffsetDateTime.parse(text(content));
      case Kind.ZONED_DATE_TIME -> ZonedDateTime.parse(text(content));
      default -> throw Readers.unknown(kind);
    };
  }

  private static BigInteger integer(ByteBuffer content) {
    if (!content.hasRemaining()) {
      throw new BufferUnderflowException();
    }
    return new BigInteger(content.array(), content.position(), content.remaining());
  }

  private static CharSequence text(ByteBuffer content) {
    return StandardCharsets.UTF_8.decode(content);
  }
}
