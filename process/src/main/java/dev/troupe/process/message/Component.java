package dev.troupe.process.message;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Type;

/**
 * One field of a record.
 *
 * @param getter takes the record as an {@code Object} and returns a {@code type}
 */
public record Component(String name, Class<?> type, Type genericType, MethodHandle getter) {}
