package dev.troupe.process.schedule;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Links the functions of Linux's C library. */
final class Libc {
  private Libc() {}

  /** Whether this is Linux, and linking would print no warning. */
  static boolean isAtHand() {
    return System.getProperty("os.name").equals("Linux")
        && Libc.class.getModule().isNativeAccessEnabled();
  }

  /** A function that returns an int. */
  @SuppressWarnings("restricted")
  static MethodHandle link(String function, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(function), FunctionDescriptor.of(JAVA_INT, parameters));
  }

  /** What to throw for whatever a call has thrown. */
  static RuntimeException unchecked(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return new IllegalStateException("A call to Linux failed", thrown);
  }
}
