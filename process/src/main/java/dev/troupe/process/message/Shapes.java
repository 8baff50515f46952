package dev.troupe.process.message;

import dev.troupe.process.Monitor;
import dev.troupe.process.Pid;
import dev.troupe.process.Recipient;
import dev.troupe.process.Timer;
import dev.troupe.process.message.Shape.Container;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Works out the shapes of classes by reflection, and remembers them. */
final class Shapes extends ClassValue<Shape> {
  static final Shapes INSTANCE = new Shapes();

  private static final Map<Class<?>, Shape> BUILT_IN = builtIn();
  private static final Map<String, Shape> EMPTY_IN_KOTLIN =
      Map.of(
          "kotlin.collections.EmptyList",
          Container.LIST,
          "kotlin.collections.EmptySet",
          Container.SET,
          "kotlin.collections.EmptyMap",
          Container.MAP);
  private static final List<Class<?>> HANDLES =
      List.of(Recipient.class, Monitor.class, Timer.class);

  @Override
  protected Shape computeValue(Class<?> type) {
    Shape builtIn =
        BUILT_IN.containsKey(type) ? BUILT_IN.get(type) : EMPTY_IN_KOTLIN.get(type.getName());
    if (builtIn != null) {
      return builtIn;
    }
    if (isHandle(type)) {
      return Pid.class.isAssignableFrom(type) ? Shape.Handle.PID : Shape.Handle.LOCAL;
    }
    if (Enum.class.isAssignableFrom(type) && type != Enum.class) {
      return Enums.shapeOf(type.isEnum() ? type : type.getSuperclass());
    }
    try {
      if (type.isRecord()) {
        return composite(type);
      }
      if (MessageCodecs.shapeOf(type) instanceof Shape coded) {
        return coded;
      }
      return KotlinClasses.shapeOf(type) instanceof Shape shape ? shape : refused(type);
    } catch (ReflectiveOperationException _) {
      return new Shape.Refused(
          "is a %s, which cannot be read; say 'opens %s;' in its module-info.java"
              .formatted(type.getName(), type.getPackageName()));
    }
  }

  /** Anybody can implement a handle's interface, so only the runtime's own classes count. */
  private static boolean isHandle(Class<?> type) {
    return Opaque.class.isAssignableFrom(type) || (type.isInterface() && claimsToBeHandle(type));
  }

  private static boolean claimsToBeHandle(Class<?> type) {
    return HANDLES.stream().anyMatch(handle -> handle.isAssignableFrom(type));
  }

  /** The JDK does not name its immutable collections, so they are known by examples. */
  private static Map<Class<?>, Shape> builtIn() {
    Map<Class<?>, Shape> shapes = new HashMap<>();
    for (Scalar scalar : Scalar.values()) {
      shapes.put(scalar.type, scalar);
    }
    shapes.put(Optional.class, Container.OPTIONAL);
    shapes.put(IndexedSet.class, Container.SET);
    shapes.put(IndexedMap.class, Container.MAP);
    Stream.of(
            List.of(),
            List.of(1),
            List.of(1, 2, 3).subList(0, 2),
            Stream.of(1).toList(),
            Collections.emptyList(),
            Collections.singletonList(1))
        .forEach(list -> shapes.put(list.getClass(), Container.LIST));
    Stream.of(Set.of(), Set.of(1), Collections.emptySet(), Collections.singleton(1))
        .forEach(set -> shapes.put(set.getClass(), Container.SET));
    Stream.of(Map.of(), Map.of(1, 1), Collections.emptyMap(), Collections.singletonMap(1, 1))
        .forEach(map -> shapes.put(map.getClass(), Container.MAP));
    return Map.copyOf(shapes);
  }

  private static Shape composite(Class<?> type) throws ReflectiveOperationException {
    List<Component> components = new ArrayList<>();
    for (RecordComponent part : type.getRecordComponents()) {
      MethodHandle getter =
          getter(type, part).asType(MethodType.methodType(part.getType(), Object.class));
      components.add(new Component(part.getName(), part.getType(), part.getGenericType(), getter));
    }
    return new Shape.Composite(type, List.copyOf(components));
  }

  /** Prefers the field, since an accessor may be overridden to show something else. */
  private static MethodHandle getter(Class<?> type, RecordComponent part)
      throws ReflectiveOperationException {
    Field field = type.getDeclaredField(part.getName());
    return field.trySetAccessible()
        ? MethodHandles.lookup().unreflectGetter(field)
        : MethodHandles.publicLookup().unreflect(part.getAccessor());
  }

  /** All that an instance holds, with what it inherits. */
  static List<Field> fieldsOf(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    for (Class<?> each = type; each != null && each != Enum.class; each = each.getSuperclass()) {
      for (Field field : each.getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          fields.add(field);
        }
      }
    }
    return fields;
  }

  private static Shape refused(Class<?> type) {
    String what = type.isHidden() ? "lambda" : type.getTypeName();
    return new Shape.Refused("is a " + what + "; use " + replacementFor(type));
  }

  private static String replacementFor(Class<?> type) {
    if (claimsToBeHandle(type)) {
      return "a pid, name, monitor or timer that Troupe made";
    }
    if (type == byte[].class) {
      return "Bytes.copyOf";
    }
    if (type.isArray() || List.class.isAssignableFrom(type)) {
      return "List.copyOf";
    }
    if (Set.class.isAssignableFrom(type)) {
      return "Set.copyOf";
    }
    if (Map.class.isAssignableFrom(type)) {
      return "Map.copyOf";
    }
    return CharSequence.class.isAssignableFrom(type)
        ? "a String"
        : "a record of immutable values, or give it a MessageCodec";
  }
}
