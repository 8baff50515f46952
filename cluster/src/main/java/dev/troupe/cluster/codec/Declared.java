package dev.troupe.cluster.codec;

import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.List;
import java.util.stream.Stream;

/**
 * The type that is declared for a part of a value, with its class boxed and its variables filled.
 */
record Declared(Class<?> raw, List<Declared> arguments) {
  static final Declared OPEN = new Declared(Object.class, List.of());

  Declared argument(int index) {
    return index < arguments.size() ? arguments.get(index) : OPEN;
  }

  /** Of a type that this one's class names. */
  Declared resolve(Type type) {
    return switch (type) {
      case Class<?> plain ->
          new Declared(MethodType.methodType(plain).wrap().returnType(), List.of());
      case ParameterizedType generic ->
          new Declared(
              (Class<?>) generic.getRawType(),
              Stream.of(generic.getActualTypeArguments()).map(this::resolve).toList());
      case WildcardType wildcard -> resolve(wildcard.getUpperBounds()[0]);
      case TypeVariable<?> variable when variable.getGenericDeclaration().equals(raw) ->
          argument(List.of(raw.getTypeParameters()).indexOf(variable));
      default -> OPEN;
    };
  }
}
