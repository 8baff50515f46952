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
      case BOOLEAN -> out.writeByte((Boolean) value ? ValueKind.TRUE : ValueKind.FALSE);
      case BYTE -> out.writeByte(ValueKind.BYTE).writeSigned((Byte) value);
      case SHORT -> out.writeByte(ValueKind.SHORT).writeSigned((Short) value);
      case CHARACTER -> out.writeByte(ValueKind.CHARACTER).writeSigned((Character) value);
      case INTEGER -> out.writeByte(ValueKind.INTEGER).writeSigned((Integer) value);
      case LONG -> out.writeByte(ValueKind.LONG).writeSigned((Long) value);
      case FLOAT -> out.writeByte(ValueKind.FLOAT).writeInt(Float.floatToIntBits((Float) value));
      case DOUBLE ->
          out.writeByte(ValueKind.DOUBLE).writeLong(Double.doubleToLongBits((Double) value));
      case STRING -> Text.write(out, (String) value);
      case BYTES -> write(out, (Bytes) value);
      case DURATION -> write(out, (Duration) value);
      case INSTANT -> write(out, (Instant) value);
      case UUID -> write(out, (UUID) value);
      case BIG_INTEGER ->
          writeSized(out, ValueKind.BIG_INTEGER, ((BigInteger) value).toByteArray());
      case BIG_DECIMAL -> write(out, (BigDecimal) value);
      case LOCAL_DATE -> writeAsText(out, ValueKind.LOCAL_DATE, value);
      case LOCAL_TIME -> writeAsText(out, ValueKind.LOCAL_TIME, value);
      case LOCAL_DATE_TIME -> writeAsText(out, ValueKind.LOCAL_DATE_TIME, value);
      case OFFSET_DATE_TIME -> writeAsText(out, ValueKind.OFFSET_DATE_TIME, value);
      case ZONED_DATE_TIME -> writeAsText(out, ValueKind.ZONED_DATE_TIME, value);
    }
  }

  /** Reads what follows the kind of a scalar. */
  static Object read(int kind, Input in) {
    return switch (kind) {
      case ValueKind.FALSE -> false;
      case ValueKind.TRUE -> true;
      case ValueKind.BYTE -> (byte) in.readSigned();
      case ValueKind.SHORT -> (short) in.readSigned();
      case ValueKind.CHARACTER -> (char) in.readSigned();
      case ValueKind.INTEGER -> (int) in.readSigned();
      case ValueKind.LONG -> in.readSigned();
      case ValueKind.FLOAT -> Float.intBitsToFloat(in.readInt());
      case ValueKind.DOUBLE -> Double.longBitsToDouble(in.readLong());
      case ValueKind.UTF8 -> Text.read(in);
      case ValueKind.BYTES -> readBytes(in);
      default -> readSized(kind, in);
    };
  }

  static void writeSized(Output out, int kind, byte[] content) {
    out.writeByte(kind).writeVarint(content.length).write(content, 0, content.length);
  }

  private static void write(Output out, Bytes bytes) {
    out.writeByte(ValueKind.BYTES).writeVarint(bytes.length()).write(bytes);
  }

  private static void write(Output out, Duration duration) {
    out.writeByte(ValueKind.DURATION).writeVarint(Long.BYTES + Integer.BYTES);
    out.writeLong(duration.getSeconds()).writeInt(duration.getNano());
  }

  private static void write(Output out, Instant instant) {
    out.writeByte(ValueKind.INSTANT).writeVarint(Long.BYTES + Integer.BYTES);
    out.writeLong(instant.getEpochSecond()).writeInt(instant.getNano());
  }

  private static void write(Output out, UUID id) {
    out.writeByte(ValueKind.UUID).writeVarint(2 * Long.BYTES);
    out.writeLong(id.getMostSignificantBits()).writeLong(id.getLeastSignificantBits());
  }

  private static void write(Output out, BigDecimal number) {
    byte[] unscaled = number.unscaledValue().toByteArray();
    out.writeByte(ValueKind.BIG_DECIMAL).writeVarint(Integer.BYTES + unscaled.length);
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
      case ValueKind.UTF16 -> content.asCharBuffer().toString();
      case ValueKind.DURATION -> Duration.ofSeconds(content.getLong(), content.getInt());
      case ValueKind.INSTANT -> Instant.ofEpochSecond(content.getLong(), content.getInt());
      case ValueKind.UUID -> new UUID(content.getLong(), content.getLong());
      case ValueKind.BIG_INTEGER -> integer(content);
      case ValueKind.BIG_DECIMAL -> {
        int scale = content.getInt();
        yield new BigDecimal(integer(content), scale);
      }
      case ValueKind.LOCAL_DATE -> LocalDate.parse(text(content));
      case ValueKind.LOCAL_TIME -> LocalTime.parse(text(content));
      case ValueKind.LOCAL_DATE_TIME -> LocalDateTime.parse(text(content));
      case ValueKind.OFFSET_DATE_TIME -> OffsetDateTime.parse(text(content));
      case ValueKind.ZONED_DATE_TIME -> ZonedDateTime.parse(text(content));
      default -> throw ValueReaders.unknown(kind);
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
