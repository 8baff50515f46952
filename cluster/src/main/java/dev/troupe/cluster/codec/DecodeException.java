package dev.troupe.cluster.codec;

/** Bytes are damaged, or hold a type, constant or value that this node does not accept. */
public final class DecodeException extends RuntimeException {
  /** {@code problem} says what was found. */
  public DecodeException(String problem) {
    super(problem);
  }

  DecodeException(String problem, Throwable cause) {
    super(problem + ": " + cause, cause);
  }
}
