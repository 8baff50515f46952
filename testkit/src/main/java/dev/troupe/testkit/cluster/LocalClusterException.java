package dev.troupe.testkit.cluster;

/** A JVM did not answer, or a fault could not be made. */
public final class LocalClusterException extends RuntimeException {
  LocalClusterException(String message) {
    super(message);
  }

  LocalClusterException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }

  static LocalClusterException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new LocalClusterException("interrupted while waiting", cause);
  }
}
