package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The declared type of a field or element. Checking it while decoding keeps an {@code Integer} out
 * of a {@code List<String>}, where it would fail later and far from its cause.
 */
record Expected(Class<?> type, List<Expected> arguments) {
  static final Expected ANYTHING = new Expected(Object.class, List.of());

  private static final Map<Class<?>, Object> EMPTY =
      Map.of(
          String.class, "",
          Bytes.class, Bytes.EMPTY,
          Optional.class, Optional.empty(),
          List.class, List.of(),
          Set.class, Set.of(),
          Map.class, Map.of());

  static Expected of(Type type) {
    return switch (type) {
      case Class<?> plain -> new Expected(plain, List.of());
      case ParameterizedType generic ->
          new Expected(
              (Class<?>) generic.getRawType(),
              Arrays.stream(generic.getActualTypeArguments()).map(Expected::of).toList());
      case WildcardType wildcard -> of(wildcard.getUpperBounds()[0]);
      // A bound may mention its own variable, so its arguments are left alone.
      case TypeVariable<?> variable ->
          variable.getBounds()[0] instanceof ParameterizedType bound
              ? of(bound.getRawType())
              : of(variable.getBounds()[0]);
      default -> ANYTHING;
    };
  }

  /** What a field of a reference type holds when it was not written. */
  static @Nullable Object absent(Class<?> type) {
    return EMPTY.get(type);
  }

  static DecodeException mismatch(Class<?> type, @Nullable Object found) {
    return new DecodeException(
        "Expected a %s but found %s"
            .formatted(type.getName(), found == null ? "null" : "a " + found.getClass().getName()));
  }

  Expected argument(int index) {
    return index < arguments.size() ? arguments.get(index) : ANYTHING;
  }

  @Nullable Object check(@Nullable Object value) {
    if (value != null && !type.isInstance(value)) {
      throw mismatch(type, value);
    }
    return value;
  }
}
