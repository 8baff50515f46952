package dev.troupe.process.message;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Type;
import org.jspecify.annotations.Nullable;

/**
 * One field of a record.
 *
 * @param getter takes the record as an {@code Object} and returns a {@code type}
 */
public record Component(String name, Class<?> type, Type genericType, MethodHandle getter) {
  /** What a record holds in this field. */
  public @Nullable Object of(Object record) {
    try {
      return getter.invoke(record);
    } catch (RuntimeException | Error unchecked) {
      throw unchecked;
    } catch (Throwable impossible) {
      throw new AssertionError(impossible);
    }
  }
}
