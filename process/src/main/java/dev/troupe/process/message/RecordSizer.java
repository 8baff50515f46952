package dev.troupe.process.message;

import static java.lang.invoke.MethodType.methodType;

import dev.troupe.process.Bytes;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * Weighs one class of record. What the declared types decide is a constant; the other fields are
 * visited by one composed method handle, which the JIT compiles like code written for the class.
 */
final class RecordSizer {
  private static final int HEADER_BYTES = 12;
  private static final MethodType STEP =
      methodType(long.class, long.class, Object.class, int.class, SeenParts.class);
  private static final MethodHandle ADD_NAMED =
      find(MessageSizer.class, "addNamed", STEP.insertParameterTypes(0, String.class));
  private static final MethodHandle ADD_HANDLE =
      find(MessageSizer.class, "addHandle", STEP.insertParameterTypes(0, String.class));

  private final long constant;
  private final @Nullable MethodHandle variableFields;

  RecordSizer(Shape.Composite shape) {
    long own = HEADER_BYTES;
    long referred = 0;
    MethodHandle steps = null;
    for (Component component : shape.components()) {
      Class<?> type = component.type();
      own += type == long.class || type == double.class ? 8 : 4;
      int decided = weightDecidedBy(type);
      if (decided >= 0) {
        referred += decided;
      } else {
        steps = steps == null ? step(component) : sequence(steps, step(component));
      }
    }
    this.constant = Math.ceilDiv(own, 8) * 8 + referred;
    this.variableFields = steps;
  }

  long add(long total, Object record, int depth, @Nullable SeenParts seen) {
    if (variableFields == null) {
      return total + constant;
    }
    try {
      return (long) variableFields.invokeExact(total + constant, record, depth, seen);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }

  /** What any value of a declared type weighs, or -1 if the value must be looked at. */
  private static int weightDecidedBy(Class<?> type) {
    if (type.isPrimitive()) {
      return 0;
    }
    return switch (Shape.of(type)) {
      case Shape.Constants _ -> 0;
      case Scalar scalar when MessageSizer.isFixed(scalar) -> scalar.weight;
      default -> -1;
    };
  }

  private static MethodHandle step(Component component) {
    Class<?> type = component.type();
    if (type == String.class || type == Bytes.class) {
      String name = type == String.class ? "addText" : "addBytes";
      MethodHandle add = find(MessageSizer.class, name, STEP.changeParameterType(1, type));
      return MethodHandles.filterArguments(add, 1, component.getter());
    }
    MethodHandle add = Shape.of(type) instanceof Shape.Handle ? ADD_HANDLE : ADD_NAMED;
    return MethodHandles.filterArguments(
        add.bindTo("." + component.name()),
        1,
        component.getter().asType(methodType(Object.class, Object.class)));
  }

  /** Hands the first step's total to the second. */
  private static MethodHandle sequence(MethodHandle first, MethodHandle second) {
    return MethodHandles.foldArguments(MethodHandles.dropArguments(second, 1, long.class), first);
  }

  private static MethodHandle find(Class<?> owner, String name, MethodType type) {
    try {
      return MethodHandles.lookup().findStatic(owner, name, type);
    } catch (ReflectiveOperationException missing) {
      throw new LinkageError(name, missing);
    }
  }
}
