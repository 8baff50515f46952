package dev.troupe.state.disk;

import org.jspecify.annotations.Nullable;

/** The disk is full, is failing, or holds something other than what was written. */
public final class StorageException extends RuntimeException {
  private final boolean damaged;

  /** If {@code damaged}, trying again will not help. */
  public StorageException(String message, boolean damaged, @Nullable Throwable cause) {
    super(message, cause);
    this.damaged = damaged;
  }

  /** Whether the contents cannot be trusted. */
  public boolean isDamaged() {
    return damaged;
  }
}
