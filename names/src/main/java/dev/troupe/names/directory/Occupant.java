package dev.troupe.names.directory;

import dev.troupe.process.Reason;

/** A process of this node that holds a name or wants to. None of these methods blocks. */
public interface Occupant {
  /** Tells it from the node's other processes. */
  long number();

  /** False once it will handle no more messages, which is before anyone has seen its death. */
  boolean isAlive();

  /** Ends it at once. */
  void evict(Reason reason);
}
