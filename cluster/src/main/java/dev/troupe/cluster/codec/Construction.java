package dev.troupe.cluster.codec;

import dev.troupe.process.message.Component;
import dev.troupe.process.message.Shape;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * How a value is made of its fields.
 *
 * @param handle takes the fields in the order of their declaration, and then the masks
 * @param masks how many {@code int}s follow, with a bit for each field that was not written. Only a
 *     Kotlin class with default arguments has any, and it then uses those
 */
record Construction(MethodHandle handle, int masks) {
  private static final String MARKER = "kotlin.jvm.internal.DefaultConstructorMarker";

  static Construction of(Shape.Composite shape) {
    Class<?> type = shape.type();
    List<Class<?>> fields = shape.components().stream().<Class<?>>map(Component::type).toList();
    try {
      if (!type.isRecord() && fields.isEmpty()) {
        Field only = type.getDeclaredField("INSTANCE"); // A Kotlin object.
        only.trySetAccessible();
        return new Construction(MethodHandles.lookup().unreflectGetter(only), 0);
      }
      int masks = Math.ceilDiv(fields.size(), Integer.SIZE);
      var withMasks = new ArrayList<>(fields);
      withMasks.addAll(Collections.nCopies(masks, int.class));
      for (Constructor<?> each : type.getDeclaredConstructors()) {
        if (takesMarkerAfter(withMasks, each) && callsPrimary(each, fields)) {
          return new Construction(
              MethodHandles.insertArguments(handleOf(each), withMasks.size(), new Object[1]),
              masks);
        }
      }
      return new Construction(
          handleOf(type.getDeclaredConstructor(fields.toArray(Class<?>[]::new))), 0);
    } catch (ReflectiveOperationException denied) {
      throw new IllegalArgumentException(
          "%s cannot be constructed; make it public in an exported package, or open %s"
              .formatted(type.getName(), type.getPackageName()),
          denied);
    }
  }

  private static boolean takesMarkerAfter(List<Class<?>> first, Constructor<?> constructor) {
    List<Class<?>> all = List.of(constructor.getParameterTypes());
    return all.size() == first.size() + 1
        && all.subList(0, first.size()).equals(first)
        && all.getLast().getName().equals(MARKER);
  }

  /**
   * Kotlin also gives the marker to the accessor of a private constructor, so one that takes the
   * fields and an {@code int} looks like that with default arguments. Only their code differs.
   */
  private static boolean callsPrimary(Constructor<?> marked, List<Class<?>> fields) {
    Class<?> type = marked.getDeclaringClass();
    String name = type.getName().replace('.', '/');
    MethodType own = MethodType.methodType(void.class, marked.getParameterTypes());
    MethodType primary = MethodType.methodType(void.class, fields);
    List<String> primaries =
        List.of(
            primary.descriptorString(),
            primary.appendParameterTypes(own.lastParameterType()).descriptorString());
    try (InputStream file = type.getResourceAsStream("/" + name + ".class")) {
      return ClassFile.of().parse(file.readAllBytes()).methods().stream()
          .filter(method -> method.methodName().equalsString(ConstantDescs.INIT_NAME))
          .filter(method -> method.methodType().equalsString(own.descriptorString()))
          .flatMap(method -> method.code().orElseThrow().elementStream())
          .filter(InvokeInstruction.class::isInstance)
          .reduce((_, last) -> last)
          .filter(last -> primaries.contains(((InvokeInstruction) last).type().stringValue()))
          .isPresent();
    } catch (IOException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  private static MethodHandle handleOf(Constructor<?> constructor) throws IllegalAccessException {
    MethodHandles.Lookup lookup =
        constructor.trySetAccessible() ? MethodHandles.lookup() : MethodHandles.publicLookup();
    return lookup.unreflectConstructor(constructor).asFixedArity();
  }
}
