package dev.troupe.names.keeping;

import dev.troupe.names.directory.Occupant;
import dev.troupe.names.lock.Hold;
import dev.troupe.process.Reason;

/** One run of a kept process. Its death must be reported to {@link Keeper#onDeath}. */
public interface Worker extends Occupant {
  /** Makes the workers of one kind. */
  interface Factory {
    /** Spawns a process that may act only while {@code hold} is valid. */
    Worker spawn(String name, Hold hold);
  }

  /** Whether it died of finding its hold invalid, which is no failure of its own. */
  boolean hasLostName();

  /** Has it stop itself once it has handled what is in its mailbox. */
  void stopAfterBacklog(Reason reason);

  /** How often in a row this has been asked with no activity in between, counting from 1. */
  int countIdleness();
}
