package dev.troupe.process.spi;

import dev.troupe.process.Behavior;
import org.jspecify.annotations.Nullable;

/** Does what a behaviour's {@code onMessage} would do with one message, but more cheaply. */
public interface HandlerShortcut {
  /**
   * Runs as a handler of the process whose row begins at {@code row}.
   *
   * @return false to have {@code onMessage} called after all
   */
  boolean take(@Nullable Object[] rows, int row, Behavior<?> behavior) throws Exception;

  /** Brings the rest of a row into the cache, outside any turn. */
  int readAhead(@Nullable Object[] rows, int row);
}
