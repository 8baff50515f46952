package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import dev.troupe.process.InvalidMessageException;
import dev.troupe.process.message.Component;
import dev.troupe.process.message.Flaw;
import dev.troupe.process.message.Shape;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tries the bytes of a value before they are stored. Reading runs the application's constructors
 * and codecs, so nothing else can tell whether it gives that value again.
 */
final class ReadBack {
  private ReadBack() {}

  /**
   * @param read decodes the value's bytes
   * @throws InvalidMessageException if that fails, or gives another value
   */
  static void check(Codec codec, Object value, Supplier<Object> read) {
    try {
      Object copy = read.get();
      if (!copy.equals(value)) {
        compare(codec, value, copy, read.get());
      }
    } catch (Flaw flaw) {
      throw flaw.in(value);
    } catch (DecodeException unreadable) {
      throw new Flaw("could never be read again: " + unreadable.getMessage()).in(value);
    }
  }

  /**
   * Throws at the innermost part that differs. A class with a codec may lack an {@code equals}.
   * Then no two copies are equal, and only its bytes tell.
   */
  private static void compare(
      Codec codec, @Nullable Object value, @Nullable Object copy, @Nullable Object again) {
    if (Objects.equals(copy, value)) {
      return;
    } else if (value == null || copy == null || again == null) {
      throw changed();
    }
    Map<?, ?> parts = partsOf(value);
    Map<?, ?> copies = partsOf(copy);
    Map<?, ?> others = partsOf(again);
    boolean arePaired = !parts.isEmpty() && parts.keySet().equals(copies.keySet());
    if (arePaired) {
      for (Object step : parts.keySet()) {
        try {
          compare(codec, parts.get(step), copies.get(step), others.get(step));
        } catch (Flaw flaw) {
          throw flaw.under(step instanceof Component field ? "." + field.name() : "[" + step + "]");
        }
      }
    }
    if (copy.equals(again)) {
      throw changed();
    } else if (!arePaired && !Arrays.equals(codec.encode(value), codec.encode(copy))) {
      compareLikenesses(codec, value, copy);
    }
  }

  private static void compareLikenesses(Codec codec, Object value, Object copy) {
    Object likeness = likenessOf(codec, value);
    if (!likeness.equals(likenessOf(codec, copy))) {
      throw likeness.equals(likenessOf(codec, value))
          ? changed()
          : new Flaw(
              "cannot be compared with what would be read; a class whose codec varies its bytes needs an equals");
    }
  }

  /** Stands for a value whose parts cannot be paired. Those without an equals become bytes. */
  private static Object likenessOf(Codec codec, @Nullable Object value) {
    if (value == null) {
      return List.of();
    } else if (value instanceof Set<?> set) {
      return List.of(Set.class, tally(codec, set.stream()));
    } else if (value instanceof Map<?, ?> map) {
      Stream<?> pairs = map.entrySet().stream().map(it -> List.of(it.getKey(), it.getValue()));
      return List.of(Map.class, tally(codec, pairs));
    }
    Shape shape = Shape.of(value.getClass());
    if (shape instanceof Shape.Coded coded) {
      byte[] bytes = codec.encode(value);
      boolean isEqual = codec.decode(bytes, Object.class).equals(value);
      return List.of(coded.codec().type(), isEqual ? value : Bytes.copyOf(bytes));
    }
    List<Object> parts = partsOf(value).values().stream().map(it -> likenessOf(codec, it)).toList();
    return List.of(shape, parts.isEmpty() ? value : parts);
  }

  private static Map<Object, Long> tally(Codec codec, Stream<?> items) {
    return items.collect(Collectors.groupingBy(it -> likenessOf(codec, it), Collectors.counting()));
  }

  private static Map<?, ?> partsOf(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map;
    }
    var parts = new LinkedHashMap<Object, @Nullable Object>();
    if (value instanceof List<?> list) {
      list.forEach(item -> parts.put(parts.size(), item));
    } else if (value instanceof Optional<?> optional) {
      optional.ifPresent(item -> parts.put(0, item));
    } else if (Shape.of(value.getClass()) instanceof Shape.Composite(_, List<Component> fields)) {
      fields.forEach(field -> parts.put(field, field.of(value)));
    }
    return parts;
  }

  private static Flaw changed() {
    return new Flaw(
        "would be read as another value; a constructor or codec must leave a stored value as it is");
  }
}
