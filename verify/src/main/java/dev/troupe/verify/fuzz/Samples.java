package dev.troupe.verify.fuzz;

import dev.troupe.process.Bytes;
import dev.troupe.process.Pid;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes one value of each kind of a message, by reflection, so that new kinds get seeds too. */
final class Samples {
  private static final int MAX_DEPTH = 6;

  /** Has a field of every primitive type. */
  record Plain(
      boolean flag, byte tiny, short small, char letter, int whole, float ratio, double real) {}

  /** It is decoded on a worker, since its constructor might take long. */
  record Checked(String text, List<Object> parts) {
    Checked {
      text = text.replace("a", "b");
    }
  }

  private final Pid<?> pid;

  /** Every pid is {@code pid}, and every long its number, so that frames find a real process. */
  Samples(Pid<?> pid) {
    this.pid = pid;
  }

  /** Values of all the built-in types. */
  List<Object> builtIn() {
    var time = ZonedDateTime.parse("2027-01-05T04:30:00.5+01:00[Europe/Paris]");
    var many = IntStream.range(0, 18).boxed().collect(Collectors.toSet());
    List<Object> scalars =
        List.of(
            "text \u00e9",
            "\ud800",
            1L,
            2.5,
            Bytes.copyOf(new byte[3]),
            Duration.ofMillis(5),
            new UUID(1, 2),
            BigInteger.TEN.pow(30),
            new BigDecimal("1.50"),
            time,
            time.toInstant(),
            time.toLocalDate(),
            time.toLocalTime(),
            time.toLocalDateTime(),
            time.toOffsetDateTime(),
            Optional.of(pid),
            List.of(1),
            Set.of(2),
            Map.of(3, 4),
            new Plain(true, (byte) 1, (short) 2, 'c', 3, 4, 5));
    return List.of(
        scalars,
        Set.copyOf(scalars),
        many.stream().collect(Collectors.toMap(it -> it, it -> "value")),
        new Checked("text", List.of(new Checked("", List.of()))));
  }

  /** One value for each record of a sealed type, as far as their constructors accept it. */
  Stream<Object> of(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(this::of)
        : Stream.ofNullable(make(type, 0));
  }

  private @Nullable Object make(Type generic, int depth) {
    Type raw = generic instanceof ParameterizedType it ? it.getRawType() : generic;
    if (!(raw instanceof Class<?> type) || depth > MAX_DEPTH) {
      return null;
    }
    if (type == List.class && generic instanceof ParameterizedType list) {
      return Stream.ofNullable(make(list.getActualTypeArguments()[0], depth + 1)).toList();
    } else if (type.isEnum()) {
      return type.getEnumConstants()[0];
    } else if (type.isRecord()) {
      return construct(type, depth);
    } else if (type.isSealed() && type != Pid.class) {
      return make(type.getPermittedSubclasses()[0], depth + 1);
    }
    return Map.<Class<?>, Object>of(
            long.class,
            pid.number(),
            int.class,
            1,
            boolean.class,
            true,
            String.class,
            "name",
            Bytes.class,
            Bytes.copyOf(new byte[] {1}),
            Duration.class,
            Duration.ofMillis(1),
            Pid.class,
            pid)
        .get(type);
  }

  private @Nullable Object construct(Class<?> type, int depth) {
    RecordComponent[] parts = Objects.requireNonNull(type.getRecordComponents());
    try {
      Constructor<?> canonical =
          type.getDeclaredConstructor(
              Arrays.stream(parts).map(RecordComponent::getType).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      @Nullable Object[] arguments = new Object[parts.length];
      for (int index = 0; index < parts.length; index++) {
        arguments[index] = make(parts[index].getGenericType(), depth + 1);
      }
      return canonical.newInstance(arguments);
    } catch (ReflectiveOperationException | IllegalArgumentException _) {
      return null;
    }
  }
}
