package dev.troupe.state;

/** No replica that has caught up answered a read in time. It is safe to read again. */
public final class StateUnavailableException extends RuntimeException {
  /** With what could not be read, and why. */
  public StateUnavailableException(String message) {
    super(message, null, false, false);
  }
}
