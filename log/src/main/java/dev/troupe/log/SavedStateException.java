package dev.troupe.log;

import org.jspecify.annotations.Nullable;

/** A {@linkplain Saved saved state} cannot be read or written, or a save was not confirmed. */
public final class SavedStateException extends RuntimeException {
  /** {@code problem} says what has happened, and what has become of the state. */
  public SavedStateException(String problem, @Nullable Throwable cause) {
    super(problem, cause);
  }
}
