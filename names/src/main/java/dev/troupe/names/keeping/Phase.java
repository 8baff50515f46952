package dev.troupe.names.keeping;

import dev.troupe.process.Reason;

/** Where a {@link Ward} is in its life. */
sealed interface Phase permits Phase.Simple, Phase.Failed, Passivation, Restart, Departure {
  /** The phases that need no state of their own. */
  enum Simple implements Phase {
    CLAIMING,
    /** The name is won, but it is not yet known whether the process should run. */
    VERIFYING,
    RUNNING,
    GONE
  }

  /**
   * It was given up. The name stays here, or the next message would start the process again
   * elsewhere, with no rest.
   */
  record Failed(Reason reason, long restsUntil) implements Phase {}
}
