package dev.troupe.names.route;

import dev.troupe.process.runtime.AnyPid;

/** A send that its {@link Sender} could not complete at once. */
sealed interface Send permits Send.ToPid, SendByName {
  /** Its place among the sends of its sender. */
  long number();

  /** What it counts for against the node's bound on all that waits. */
  int bytes();

  /** A message or an exit signal to a known process. */
  record ToPid(long number, AnyPid<?> receiver, int bytes, Runnable delivery) implements Send {}
}
