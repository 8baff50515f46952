package dev.troupe.cluster.simulation;

import org.jspecify.annotations.Nullable;

/** A broken promise, with the events that led to it. */
public final class Violation extends AssertionError {
  Violation(String report, @Nullable Throwable cause) {
    super(report, cause);
  }

  /** Throws unless the condition holds. The text is a format, for {@code details}. */
  public static void check(boolean condition, String otherwise, @Nullable Object... details) {
    if (!condition) {
      throw new AssertionError(String.format(otherwise, details));
    }
  }
}
