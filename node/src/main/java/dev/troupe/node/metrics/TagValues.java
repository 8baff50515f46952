package dev.troupe.node.metrics;

import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The values of tags. */
final class TagValues {
  private static final Map<Object, String> KNOWN = new ConcurrentHashMap<>();

  private TagValues() {}

  /** The name of one of the library's constants, or of a record's class, in lower case. */
  static String of(Object value) {
    return KNOWN.computeIfAbsent(
        value instanceof Enum<?> ? value : value.getClass(),
        key ->
            (key instanceof Enum<?> constant ? constant.name() : ((Class<?>) key).getSimpleName())
                .toLowerCase(Locale.ROOT));
  }
}
