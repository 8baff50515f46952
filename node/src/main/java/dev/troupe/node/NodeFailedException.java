package dev.troupe.node;

import org.jspecify.annotations.Nullable;

/** A node could not start, or could not go on. By now it holds no thread, port or file. */
public final class NodeFailedException extends RuntimeException {
  NodeFailedException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
