package dev.troupe.names.route;

import dev.troupe.process.runtime.AnyPid;
import org.jspecify.annotations.Nullable;

/** A send that its {@link Sender} could not complete at once. */
sealed interface Send permits Send.ToPid, SendByName {
  /** Its place among the sends of its sender. */
  long number();

  /** What it counts for against the node's bound on all that waits. */
  int bytes();

  /** What it will weigh in a mailbox. That is more than its bytes if a fan-out shares it. */
  default int weight() {
    return bytes();
  }

  /** Whether a lobby has it, so that it cannot leave its sender yet. */
  default boolean isInLobby() {
    return this instanceof SendByName byName && byName.inLobby;
  }

  /** The place of a monitor, if that is what it stands for. It counts against no bound. */
  default @Nullable Place monitorsPlace() {
    return null;
  }

  /** From when on it overdraws its receiver's mailbox, by the engine's clock. */
  long lateAt();

  /** A message or an exit signal to a known process. */
  record ToPid(
      long number, AnyPid<?> receiver, int bytes, int weight, long lateAt, Runnable delivery)
      implements Send {}
}
