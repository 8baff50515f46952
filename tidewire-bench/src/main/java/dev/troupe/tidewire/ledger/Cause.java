package dev.troupe.tidewire.ledger;

/** What changed a client's state in a room, or why a post got no answer. */
public enum Cause {
  /** Nothing went wrong. */
  NONE,
  /** The client has caught up, and is promised every post. */
  LIVE,
  /** The client has heard of the room for the first time, or for the first time since a leave. */
  JOINED,
  /** As {@link #JOINED}, for a client whose positions were lost with its machine. */
  FORGOTTEN,
  /** The client's node was killed or has dismissed it. */
  DISPLACED,
  /** The client has begun a new session. */
  SIGNING_IN,
  /** The run is over. */
  FINISHED,
  /** The user left the room. */
  LEFT,

  NO_CONNECTION,
  NAME_LOST,
  NO_PROCESS,
  /** The process was handed to another node, or its node shut down. */
  MOVED,
  /** The client's node sent it away, though no event had planned that. */
  DISMISSED,
  /** The client's node was cut off or behind, and told it to try another. */
  SENT_AWAY,
  TIMEOUT,
  MAILBOX_OVERFLOW,
  /** A crash event made the process throw. */
  PLANNED_CRASH,
  /** Any other death. Nothing explains it. */
  UNEXPECTED,

  /** The client was moved on from its user's leave to the next join. That excuses no post. */
  REJOINED,
  /** A gap, since the room has lost its history. */
  NEW_EPOCH,
  /** A gap, since the posts are no longer retained. */
  EVICTED,
  /** A gap, since the room does not allow the client's position. */
  INVALID_POSITION,
  /** A gap, since a post could not be decoded. Nothing explains it. */
  UNREADABLE;

  /** Whether the client was told that it is cut off, or that it has missed something. */
  public boolean isSignal() {
    return compareTo(LEFT) > 0;
  }

  /** Whether the client was told that posts may have been missed for good. */
  public boolean isGap() {
    return compareTo(NEW_EPOCH) >= 0;
  }
}
