package dev.troupe.cluster.codec;

import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import dev.troupe.process.message.Shape;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a field's type says of the messages to its pids. A message is read with no type in mind, so
 * nothing else keeps an {@code Integer} out of one that is a {@code Set<Long>}.
 */
final class PidTypes {
  private static final Set<Class<?>> CONTAINERS =
      Set.of(Optional.class, Collection.class, List.class, Set.class, Map.class);

  private PidTypes() {}

  /** Like {@link Expected#of}, but a {@code Pid<? super T>} counts as a {@code Pid<T>}. */
  static Expected withLowerBounds(Type type, String field) {
    if (type instanceof WildcardType wildcard) {
      return withLowerBounds(wildcard.getUpperBounds()[0], field);
    } else if (type instanceof ParameterizedType generic
        && generic.getRawType() instanceof Class<?> raw) {
      return new Expected(
          raw,
          Stream.of(generic.getActualTypeArguments())
              .map(each -> withLowerBounds(isPid(raw) ? lowerBoundOf(each) : each, field))
              .toList(),
          field);
    }
    return Expected.of(type, field);
  }

  private static Type lowerBoundOf(Type type) {
    return type instanceof WildcardType wildcard && wildcard.getLowerBounds().length > 0
        ? wildcard.getLowerBounds()[0]
        : type;
  }

  private static boolean isPid(Class<?> type) {
    return type == Recipient.class || Pid.class.isAssignableFrom(type);
  }

  /**
   * The names of the types within what the pids take. That of a whole message counts only if it is
   * a whole number: no other can pass for another type.
   */
  static Stream<String> namesIn(Expected field) {
    if (!isPid(field.type())) {
      boolean reachesPids =
          !field.arguments().isEmpty() && hasOpenPid(field.type(), new HashSet<>());
      return field.arguments().stream()
          .flatMap(reachesPids ? PidTypes::namesOf : PidTypes::namesIn);
    }
    Expected message = field.argument(0);
    return message.isWhole() ? namesOf(message) : namesWithin(message);
  }

  /** Whether a generic type may hold a pid that takes one of its type arguments. */
  private static boolean hasOpenPid(Class<?> type, Set<Class<?>> seen) {
    if (!seen.add(type)) {
      return false;
    } else if (Shape.of(type) instanceof Shape.Composite record) {
      return record.components().stream()
          .anyMatch(each -> hasOpenPid(withLowerBounds(each.genericType(), each.name()), seen));
    }
    return type.isSealed()
        && Stream.of(type.getPermittedSubclasses()).anyMatch(each -> hasOpenPid(each, seen));
  }

  private static boolean hasOpenPid(Expected part, Set<Class<?>> seen) {
    return !part.arguments().isEmpty()
        && part.hasVariable()
        && (isPid(part.type())
            || hasOpenPid(part.type(), seen)
            || part.arguments().stream().anyMatch(each -> hasOpenPid(each, seen)));
  }

  private static Stream<String> namesOf(Expected part) {
    return part.variable() >= 0
        ? Stream.empty()
        : Stream.concat(Stream.of(TypeNames.of(part.type()).getFirst()), namesWithin(part));
  }

  private static Stream<String> namesWithin(Expected part) {
    return isPid(part.type())
        ? namesIn(part)
        : part.arguments().stream().flatMap(PidTypes::namesOf);
  }

  /**
   * What gives a reply the type that a field's pid takes, or throws a {@link DecodeException}.
   * There is none for a generic record, as that would run its constructor.
   */
  static Optional<UnaryOperator<Object>> conversionFor(Expected field) {
    Expected reply = field.argument(0);
    return isPid(field.type()) && isOfContainers(reply)
        ? Optional.of(value -> convert(value, reply))
        : Optional.empty();
  }

  private static boolean isOfContainers(Expected part) {
    return part.arguments().isEmpty()
        || (CONTAINERS.contains(part.type())
            && part.arguments().stream().allMatch(PidTypes::isOfContainers));
  }

  private static Object convert(Object value, Expected to) {
    if (fits(value, to)) {
      return value;
    }
    Expected item = to.argument(0);
    return to.check(
        switch (value) {
          case Byte _, Short _, Integer _, Long _ when to.isWhole() ->
              to.whole(((Number) value).longValue());
          case Optional<?> optional -> optional.map(it -> convert(it, item));
          case List<?> list ->
              list.stream().map(it -> it == null ? null : convert(it, item)).toList();
          case Set<?> set -> Set.copyOf(set.stream().map(it -> convert(it, item)).toList());
          case Map<?, ?> map ->
              map.entrySet().stream()
                  .collect(
                      Collectors.toUnmodifiableMap(
                          it -> convert(it.getKey(), item),
                          it -> convert(it.getValue(), to.argument(1))));
          default -> value;
        });
  }

  private static boolean fits(@Nullable Object value, Expected to) {
    if (value == null || !to.type().isInstance(value)) {
      return value == null;
    }
    return to.arguments().isEmpty()
        || switch (value) {
          case Optional<?> optional -> fits(optional.orElse(null), to.argument(0));
          case Collection<?> items -> allFit(items, to.argument(0));
          case Map<?, ?> map ->
              allFit(map.keySet(), to.argument(0)) && allFit(map.values(), to.argument(1));
          default -> true;
        };
  }

  private static boolean allFit(Collection<?> items, Expected to) {
    return items.stream().allMatch(item -> fits(item, to));
  }
}
