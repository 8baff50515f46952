package dev.troupe.process.message;

import dev.troupe.process.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.temporal.Temporal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Hashes a value's content under a secret of this JVM, so that nobody can choose values that
 * collide. Equal values have equal hashes. Mixing a secret into {@code hashCode} would not do,
 * since equal hash codes would stay equal.
 *
 * <p>A record with an {@code equals} of its own is hashed by its {@code hashCode}, as nothing else
 * is known to agree with it.
 */
final class KeyedHash {
  private static final SecureRandom SECRETS = new SecureRandom();
  private static final long FIRST_KEY = SECRETS.nextLong();
  private static final long SECOND_KEY = SECRETS.nextLong();

  private KeyedHash() {}

  static long of(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> ofText(text);
      case Long number -> mix(1, number);
      case Double number -> mix(2, Double.doubleToLongBits(number));
      case Record record when RecordCode.of(record.getClass()).hasGeneratedEquals() ->
          ofRecord(record);
      case Bytes bytes -> ofBytes(bytes.asBuffer());
      case UUID id -> mix(mix(3, id.getMostSignificantBits()), id.getLeastSignificantBits());
      case BigInteger number -> ofBytes(ByteBuffer.wrap(number.toByteArray()));
      case BigDecimal number -> mix(of(number.unscaledValue()), number.scale());
      case Duration time -> mix(mix(4, time.getSeconds()), time.getNano());
      case Temporal time -> ofText(time.toString());
      case Optional<?> optional -> mix(5, of(optional.orElse(null)));
      case List<?> list -> ofList(list);
      case Set<?> set -> mix(6, set.stream().mapToLong(KeyedHash::of).sum());
      case Map<?, ?> map -> of(map.entrySet());
      case Map.Entry<?, ?> entry -> mix(of(entry.getKey()), of(entry.getValue()));
      default -> mix(7, value.hashCode());
    };
  }

  private static long ofRecord(Record record) {
    if (!(Shape.of(record.getClass()) instanceof Shape.Composite shape)) {
      return mix(7, record.hashCode());
    }
    long hash = record.getClass().getName().hashCode();
    for (Component component : shape.components()) {
      try {
        hash = mix(hash, of((Object) component.getter().invoke((Object) record)));
      } catch (RuntimeException | Error unchecked) {
        throw unchecked;
      } catch (Throwable impossible) {
        throw new AssertionError(impossible);
      }
    }
    return hash;
  }

  private static long ofList(List<?> list) {
    long hash = mix(8, list.size());
    for (Object element : list) {
      hash = mix(hash, of(element));
    }
    return hash;
  }

  private static long ofText(String text) {
    long hash = mix(9, text.length());
    long word = 0;
    for (int index = 0; index < text.length(); index++) {
      word = word << Character.SIZE | text.charAt(index);
      if (index % (Long.BYTES / Character.BYTES) == 0) {
        hash = mix(hash, word);
      }
    }
    return mix(hash, word);
  }

  private static long ofBytes(ByteBuffer bytes) {
    long hash = mix(10, bytes.remaining());
    while (bytes.hasRemaining()) {
      hash = mix(hash, bytes.remaining() >= Long.BYTES ? bytes.getLong() : bytes.get());
    }
    return hash;
  }

  /** Folds the 128-bit product of the two, each hidden by a key, as wyhash does. */
  private static long mix(long hash, long word) {
    long left = hash ^ FIRST_KEY;
    long right = word ^ SECOND_KEY;
    return Math.unsignedMultiplyHigh(left, right) ^ (left * right);
  }
}
