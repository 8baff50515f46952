package dev.troupe.process.schedule;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/** Atomic access to a field, where an atomic object for each instance would cost too much. */
public final class Fields {
  private Fields() {}

  /** The field {@code name} of the class that made {@code lookup}. */
  public static VarHandle handle(MethodHandles.Lookup lookup, String name, Class<?> type) {
    try {
      return lookup.findVarHandle(lookup.lookupClass(), name, type);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("No field " + name, e);
    }
  }
}
