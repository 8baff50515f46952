package dev.troupe.cluster.codec;

import dev.troupe.process.TypeName;
import dev.troupe.process.message.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names of a class in encoded values. See {@link TypeName}. */
public final class TypeNames {
  /** Its group is the simple name. In a binary name, digits come before that of a local class. */
  private static final Pattern NAME =
      Pattern.compile("(?:[\\p{L}\\p{N}_.$-]*(?:\\.|\\$\\d*))?([\\p{L}\\p{N}_-]+)");

  private TypeNames() {}

  /** All that are read. The first is the one that is written. */
  static List<String> of(Class<?> type) {
    if (!(type.getAnnotation(TypeName.class) instanceof TypeName declared)) {
      return List.of(
          Shape.of(type) instanceof Shape.Coded(var codec)
              ? parse(type, codec.name()).group()
              : type.getName());
    }
    return Stream.concat(Arrays.stream(declared.formerly()), Stream.of(declared.value()))
        .map(name -> parse(type, name).group())
        .toList();
  }

  /** The last part of the name that is written. */
  public static String simpleNameOf(Class<?> type) {
    return type.isAnnotationPresent(TypeName.class) || Shape.of(type) instanceof Shape.Coded
        ? parse(type, of(type).getFirst()).group(1)
        : type.getSimpleName();
  }

  private static Matcher parse(Class<?> type, String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'%s' cannot be a @TypeName of %s; use words of letters, digits, _ and -, with . or $ between"
              .formatted(name, type.getName()));
    }
    return parts;
  }
}
