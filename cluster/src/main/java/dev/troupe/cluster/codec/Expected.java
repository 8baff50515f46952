package dev.troupe.cluster.codec;

import dev.troupe.process.Bytes;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The declared type of a field or element. Checking it while decoding keeps an {@code Integer} out
 * of a {@code List<String>}, where it would fail later and far from its cause.
 *
 * @param field the name of the field in whose type this is, for errors
 * @param variable which of its record's type parameters this is the bound of, or -1
 */
record Expected(Class<?> type, List<Expected> arguments, String field, int variable) {
  static final Expected ANYTHING = new Expected(Object.class, List.of(), "the value");

  /** A box has the default of its primitive, so that a field may change from one to the other. */
  private static final Map<Class<?>, Object> EMPTY =
      Map.ofEntries(
          Map.entry(Boolean.class, false),
          Map.entry(Byte.class, (byte) 0),
          Map.entry(Short.class, (short) 0),
          Map.entry(Character.class, (char) 0),
          Map.entry(Integer.class, 0),
          Map.entry(Long.class, 0L),
          Map.entry(Float.class, 0f),
          Map.entry(Double.class, 0d),
          Map.entry(String.class, ""),
          Map.entry(Bytes.class, Bytes.EMPTY),
          Map.entry(Optional.class, Optional.empty()),
          Map.entry(List.class, List.of()),
          Map.entry(Set.class, Set.of()),
          Map.entry(Map.class, Map.of()));

  Expected(Class<?> type, List<Expected> arguments, String field) {
    this(type, arguments, field, -1);
  }

  static Expected of(Type type, String field) {
    return switch (type) {
      case Class<?> plain -> new Expected(plain, List.of(), field);
      case ParameterizedType generic ->
          new Expected(
              (Class<?>) generic.getRawType(),
              Arrays.stream(generic.getActualTypeArguments()).map(each -> of(each, field)).toList(),
              field);
      case WildcardType wildcard -> of(wildcard.getUpperBounds()[0], field);
      // A bound may mention its own variable, so its arguments are left alone.
      case TypeVariable<?> variable -> {
        Type bound = variable.getBounds()[0];
        yield new Expected(
            of(bound instanceof ParameterizedType generic ? generic.getRawType() : bound, field)
                .type,
            List.of(),
            field,
            variable.getGenericDeclaration() instanceof Class<?> owner
                ? List.of(owner.getTypeParameters()).indexOf(variable)
                : -1);
      }
      default -> ANYTHING;
    };
  }

  /** What a field of a reference type holds when it was not written. */
  static @Nullable Object absent(Class<?> type) {
    return EMPTY.get(type);
  }

  /** What follows {@link ValueKind#DEFAULT} in a field of this type, which may be primitive. */
  static int kindOfDefault(Class<?> type) {
    return switch (absent(MethodType.methodType(type).wrap().returnType())) {
      case null -> ValueKind.NULL;
      case Boolean _ -> ValueKind.FALSE;
      case Character _ -> ValueKind.CHARACTER;
      case Float _ -> ValueKind.FLOAT;
      case Double _ -> ValueKind.DOUBLE;
      case Number _ -> ValueKind.WHOLE;
      case String _ -> ValueKind.UTF8;
      case Bytes _ -> ValueKind.BYTES;
      case Optional<?> _ -> ValueKind.OPTIONAL;
      case List<?> _ -> ValueKind.LIST;
      case Set<?> _ -> ValueKind.SET;
      case Map<?, ?> _ -> ValueKind.MAP;
      default -> throw new AssertionError(type);
    };
  }

  static String mismatch(Class<?> type, @Nullable Object found) {
    return "Expected a %s but found %s"
        .formatted(type.getName(), found == null ? "null" : "a " + found.getClass().getName());
  }

  /** A whole number in the box that is expected, if it fits. */
  Object whole(long value) {
    if (type == Long.class) {
      return value;
    } else if (type == Integer.class && value == (int) value) {
      return (int) value;
    } else if (type == Short.class && value == (short) value) {
      return (short) value;
    } else if (type == Byte.class && value == (byte) value) {
      return (byte) value;
    }
    throw new DecodeException(
        "Expected a %s but found %d in %s".formatted(type.getName(), value, field));
  }

  boolean isWhole() {
    return type == Long.class || type == Integer.class || type == Short.class || type == Byte.class;
  }

  boolean hasVariable() {
    return variable >= 0 || arguments.stream().anyMatch(Expected::hasVariable);
  }

  /** This type of a field, in a record that is declared as {@code owner}. */
  Expected within(Expected owner) {
    if (variable >= 0) {
      Expected actual = owner.argument(variable);
      return type.isAssignableFrom(actual.type) ? actual : this;
    }
    return arguments.isEmpty()
        ? this
        : new Expected(type, arguments.stream().map(each -> each.within(owner)).toList(), field);
  }

  /** What this says of a generic subtype: a {@code Result<Long>} is an {@code Ok<Long>}. */
  Expected as(Class<?> subtype) {
    if (subtype == type || arguments.isEmpty()) {
      return this;
    }
    var parents = new ArrayList<Type>(List.of(subtype.getGenericInterfaces()));
    Optional.ofNullable(subtype.getGenericSuperclass()).ifPresent(parents::add);
    for (Type parent : parents) {
      if (parent instanceof ParameterizedType generic
          && generic.getRawType() instanceof Class<?> raw
          && type.isAssignableFrom(raw)) {
        Expected known = as(raw);
        List<Type> passed = List.of(generic.getActualTypeArguments());
        return new Expected(
            subtype,
            Arrays.stream(subtype.getTypeParameters())
                .map(passed::indexOf)
                .map(index -> index < 0 ? ANYTHING : known.argument(index))
                .toList(),
            field);
      }
    }
    return ANYTHING;
  }

  Expected argument(int index) {
    return index < arguments.size() ? arguments.get(index) : ANYTHING;
  }

  Object check(Object value) {
    if (!type.isInstance(value)) {
      throw new DecodeException(mismatch(type, value) + " in " + field);
    }
    return value;
  }
}
