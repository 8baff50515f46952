package dev.troupe.process.message;

import dev.troupe.process.Bytes;
import dev.troupe.process.index.KeyedHash;
import java.math.BigDecimal;
import java.math.BigInteger;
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
final class ContentHash {
  private static final long KEY = new SecureRandom().nextLong();

  private ContentHash() {}

  static long of(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case String text -> KeyedHash.add(KEY, text, KEY);
      case Long number -> mix(1, number);
      case Double number -> mix(2, Double.doubleToLongBits(number));
      case Record record when RecordCode.of(record.getClass()).hasGeneratedEquals() ->
          ofRecord(record);
      case Bytes bytes -> KeyedHash.add(KEY, bytes, KEY);
      case UUID id -> mix(mix(3, id.getMostSignificantBits()), id.getLeastSignificantBits());
      case BigInteger number -> of(Bytes.copyOf(number.toByteArray()));
      case BigDecimal number -> mix(of(number.unscaledValue()), number.scale());
      case Duration time -> mix(mix(4, time.getSeconds()), time.getNano());
      case Temporal time -> of(time.toString());
      case Optional<?> optional -> mix(5, of(optional.orElse(null)));
      case List<?> list -> ofList(list);
      case Set<?> set -> mix(6, set.stream().mapToLong(ContentHash::of).sum());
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

  private static long mix(long hash, long word) {
    return KeyedHash.add(hash, word, KEY);
  }
}
