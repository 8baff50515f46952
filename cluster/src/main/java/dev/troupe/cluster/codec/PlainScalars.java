package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/** The values without parts, as JSON's strings, numbers and booleans. */
final class PlainScalars {
  private static final Map<Class<?>, Function<String, Object>> PARSERS = new HashMap<>();

  static {
    PARSERS.put(String.class, text -> text);
    PARSERS.put(Boolean.class, Boolean::valueOf);
    PARSERS.put(Character.class, text -> text.charAt(0));
    PARSERS.put(Byte.class, Byte::valueOf);
    PARSERS.put(Short.class, Short::valueOf);
    PARSERS.put(Integer.class, Integer::valueOf);
    PARSERS.put(Long.class, Long::valueOf);
    PARSERS.put(Float.class, Float::valueOf);
    PARSERS.put(Double.class, Double::valueOf);
    PARSERS.put(BigInteger.class, BigInteger::new);
    PARSERS.put(BigDecimal.class, BigDecimal::new);
    PARSERS.put(Bytes.class, text -> Bytes.copyOf(Base64.getDecoder().decode(text)));
    PARSERS.put(Duration.class, Duration::parse);
    PARSERS.put(Instant.class, Instant::parse);
    PARSERS.put(UUID.class, UUID::fromString);
    PARSERS.put(LocalDate.class, LocalDate::parse);
    PARSERS.put(LocalTime.class, LocalTime::parse);
    PARSERS.put(LocalDateTime.class, LocalDateTime::parse);
    PARSERS.put(OffsetDateTime.class, OffsetDateTime::parse);
    PARSERS.put(ZonedDateTime.class, ZonedDateTime::parse);
  }

  private PlainScalars() {}

  static boolean has(Class<?> type) {
    return PARSERS.containsKey(type);
  }

  static Optional<Class<?>> named(Object simpleName) {
    return PARSERS.keySet().stream().filter(it -> it.getSimpleName().equals(simpleName)).findAny();
  }

  /** A number that JSON would not give back as it is becomes a string. */
  static Object show(Object value) {
    return switch (value) {
      case Boolean _, Byte _, Short _, Integer _, Long _ -> value;
      case Float _, Double _ when value.toString().matches("(?!-0\\.0$)-?[0-9].*") ->
          Double.valueOf(value.toString());
      case Bytes bytes -> Base64.getEncoder().encodeToString(bytes.toArray());
      default -> value.toString();
    };
  }

  /** Empty if it is no such value. */
  static Optional<Object> parse(Object plain, Class<?> type) {
    boolean fits =
        switch (plain) {
          case Boolean _ -> type == Boolean.class;
          case Number _ -> Number.class.isAssignableFrom(type);
          case String text ->
              type != Boolean.class && (type != Character.class || text.length() == 1);
          default -> false;
        };
    try {
      return Optional.ofNullable(fits ? PARSERS.get(type) : null)
          .map(it -> it.apply(plain.toString()));
    } catch (RuntimeException _) {
      return Optional.empty();
    }
  }
}
