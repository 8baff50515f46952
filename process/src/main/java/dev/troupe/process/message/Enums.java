package dev.troupe.process.message;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.Charset;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks that an enum's constants cannot change. Each field must be final, and hold something that
 * could be in a message itself or that has no state, such as a lambda that captures nothing.
 */
final class Enums {
  /**
   * The enums that the calling thread is in the middle of checking. They may refer to each other.
   */
  private static final ScopedValue<Set<Class<?>>> CHECKING = ScopedValue.newInstance();

  private Enums() {}

  static Shape shapeOf(Class<?> type) {
    Set<Class<?>> outer = CHECKING.orElse(Set.of());
    if (outer.contains(type) || isOfTheJdk(type)) {
      return new Shape.Constants(type);
    }
    Set<Class<?>> inner = new HashSet<>(outer);
    inner.add(type);
    return ScopedValue.where(CHECKING, inner).call(() -> check(type));
  }

  private static Shape check(Class<?> type) {
    Object[] constants = type.getEnumConstants(); // Null while the enum is being initialized.
    for (Object constant : constants == null ? new Object[0] : constants) {
      for (Field field : Shapes.fieldsOf(constant.getClass())) {
        if (!Modifier.isFinal(field.getModifiers()) || !holdsAConstant(field, constant)) {
          return new Shape.Refused(
              "is a %s, whose field '%s' can change; make that final and immutable"
                  .formatted(type.getName(), field.getName()));
        }
      }
    }
    return new Shape.Constants(type);
  }

  /** A field that its module does not let us read is taken on trust. */
  private static boolean holdsAConstant(Field field, Object constant) {
    try {
      return !field.trySetAccessible() || isImmutable(field.get(constant));
    } catch (IllegalAccessException _) {
      return true;
    }
  }

  private static boolean isImmutable(@Nullable Object value) {
    if (value == null
        || value instanceof Class
        || value instanceof Pattern
        || value instanceof Charset
        || (!value.getClass().isArray()
            && !(value instanceof Enum)
            && Shapes.fieldsOf(value.getClass()).isEmpty())) {
      return true;
    }
    try {
      MessageSizer.add(0, value, 0, null);
      return true;
    } catch (Flaw _) {
      return false;
    }
  }

  private static boolean isOfTheJdk(Class<?> type) {
    ClassLoader loader = type.getClassLoader();
    return loader == null || loader == ClassLoader.getPlatformClassLoader();
  }
}
