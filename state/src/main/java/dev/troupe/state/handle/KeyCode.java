package dev.troupe.state.handle;

import dev.troupe.process.TypeName;
import dev.troupe.process.message.Shape;
import dev.troupe.state.Kind;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The records and enums that the elements and keys of a kind may hold.
 *
 * @param isClosed whether there can be no others, as in a field of type {@code Object}
 */
record KeyCode(List<Class<?>> types, boolean isClosed) {
  static KeyCode of(Kind<?, ?> kind) {
    return within(keysOf(kind));
  }

  /** The same with those in its registers. */
  static KeyCode withValuesOf(Kind<?, ?> kind) {
    Kind<?, ?> last = kind;
    while (last instanceof Kind.OfMap<?, ?, ?> map) {
      last = map.values();
    }
    return last instanceof Kind.OfRegister<?> register
        ? within(Stream.concat(keysOf(kind), Stream.of(register.value())))
        : of(kind);
  }

  /** Whether another version of the application may have changed one. Troupe's own are fixed. */
  boolean mayChange() {
    return !isClosed
        || types.stream().anyMatch(type -> !type.getPackageName().equals("dev.troupe.topics"));
  }

  private static KeyCode within(Stream<Class<?>> classes) {
    var all = new LinkedHashSet<Type>();
    boolean isClosed = true;
    for (Class<?> key : classes.toList()) {
      isClosed &= gather(key, all);
    }
    var types = new ArrayList<Class<?>>();
    for (Type each : all) {
      if (each instanceof Class<?> type && (type.isRecord() || type.isEnum())) {
        types.add(type);
      }
    }
    return new KeyCode(types, isClosed);
  }

  /** Whether they are all known by a {@link TypeName}, wherever their classes lie. */
  boolean hasDeclaredNames() {
    return isClosed && types.stream().allMatch(type -> type.isAnnotationPresent(TypeName.class));
  }

  private static Stream<Class<?>> keysOf(Kind<?, ?> kind) {
    return switch (kind) {
      case Kind.OfSet<?> set -> Stream.of(set.element());
      case Kind.OfMap<?, ?, ?> map -> Stream.concat(Stream.of(map.keys()), keysOf(map.values()));
      case Kind.OfCounter _, Kind.OfRegister<?> _, Kind.OfFlag _ -> Stream.empty();
    };
  }

  /** Returns whether all that a value of this type may hold is known. */
  private static boolean gather(Type type, Set<Type> all) {
    if (!all.add(type)) {
      return true;
    }
    Type[] parts =
        switch (type) {
          case Class<?> plain
              when plain.isPrimitive() || plain.isEnum() || !Spellings.mayDiffer(plain) ->
              new Type[0];
          case Class<?> plain
              when plain.isRecord() && Shape.of(plain) instanceof Shape.Composite record ->
              record.components().stream().map(part -> part.genericType()).toArray(Type[]::new);
          case Class<?> plain when plain.isSealed() -> plain.getPermittedSubclasses();
          case ParameterizedType generic
              when generic.getRawType() instanceof Class<?> raw
                  && (Shape.of(raw) instanceof Shape.Composite
                      || Shape.of(raw) instanceof Shape.Coded
                      || raw.isSealed()) ->
              new Type[] {raw};
          case ParameterizedType generic -> generic.getActualTypeArguments();
          case WildcardType wildcard -> wildcard.getUpperBounds();
          default -> null;
        };
    return parts != null && Arrays.stream(parts).allMatch(part -> gather(part, all));
  }
}
