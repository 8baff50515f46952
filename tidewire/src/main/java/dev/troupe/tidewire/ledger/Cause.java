package dev.troupe.tidewire.ledger;

/** Why deliveries stopped, or why a post got no answer. */
public enum Cause {
  /** Nothing went wrong. */
  NONE,
  /** The run is over. */
  FINISHED,
  /** The client closed the session. */
  CLOSED,
  /** The user left the room. */
  LEFT,
  NO_CONNECTION,
  NAME_LOST,
  NO_PROCESS,
  /** The process was handed to another node, or its node shut down. */
  MOVED,
  TIMEOUT,
  MAILBOX_OVERFLOW,
  /** A crash event made the process throw. */
  PLANNED_CRASH,
  /** Any other death. Nothing explains it. */
  UNEXPECTED;

  /** Whether the client was told that it may have missed something. */
  public boolean isSignal() {
    return compareTo(LEFT) > 0;
  }
}
