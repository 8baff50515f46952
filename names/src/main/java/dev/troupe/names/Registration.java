package dev.troupe.names;

import dev.troupe.process.Pid;

/** How an attempt to register a name ended. */
public sealed interface Registration<M> {
  /** The process holds the name. */
  record Held<M>() implements Registration<M> {}

  /** Another process holds it, as that process's own node has just confirmed. */
  record Taken<M>(Pid<M> holder) implements Registration<M> {}

  /**
   * No majority of the replica group granted the name in time: they are out of reach, or have
   * promised it to a node that is. Nothing was registered.
   */
  record NoMajority<M>() implements Registration<M> {}
}
