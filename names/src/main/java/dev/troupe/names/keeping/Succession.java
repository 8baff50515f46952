package dev.troupe.names.keeping;

import dev.troupe.names.wire.NamesAnswer;
import dev.troupe.process.Reason;
import org.jspecify.annotations.Nullable;

/** Where the mail of an entity goes while no activation can take it. See {@link Successions}. */
sealed interface Succession permits Successor, EntityHandoff {
  /** What a sender is told, or null while it must wait. */
  @Nullable NamesAnswer forSenders();

  /** The successor will not start, so it dies. */
  void abandon(Reason reason);
}
