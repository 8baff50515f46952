package dev.troupe.names.keeping;

import dev.troupe.names.lock.Memory;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;

/** Where an {@link Activation} is in its life. */
sealed interface Phase
    permits Phase.Simple,
        Phase.Preparing,
        Phase.Dormant,
        Phase.Failed,
        Passivation,
        EntityRestart,
        EntityDeparture {
  /** Whether a try to stop the process has committed. */
  default boolean isCommitted() {
    return false;
  }

  /** Whether such a try has been called off, and another will follow. */
  default boolean isBetweenTries() {
    return false;
  }

  /** A sender has been held back, by any of the process's names. */
  default void onSenderWaits() {}

  /** See {@link dev.troupe.names.wire.NamesQuestion.Hurry}. */
  default void onHurriedBy(NodeId node) {}

  /** The phases that need no state of their own. */
  enum Simple implements Phase {
    CLAIMING,
    /** The name is won, but it is not yet known whether the process should run. */
    VERIFYING,
    RUNNING,
    GONE
  }

  /** The name is won, but its resource is not ready. The replicas remembered {@code memory}. */
  record Preparing(Memory memory) implements Phase {}

  /** No process runs, and the name is held for its resource. The next use starts the process. */
  enum Dormant implements Phase {
    /** The process has ended here, or the ledger has no start of it. */
    CERTAIN,
    /** The ledger could not be read or believed, so the process may yet have to be revived. */
    IN_DOUBT
  }

  /**
   * It was given up. The name stays here, or the next message would start the process again
   * elsewhere, with no rest.
   */
  record Failed(Reason reason, long restsUntil) implements Phase {}
}
