package dev.troupe.process;

import java.util.List;

/** A set of processes on this node. A process leaves all its groups when it dies. */
public interface LocalGroup<M> {
  /** Adds a local process. Returns false if it is a member already, or dead. */
  boolean join(Pid<? super M> pid);

  /** Removes a process. Returns whether it was a member. */
  boolean leave(Pid<? super M> pid);

  /** The members at this moment. */
  List<Pid<M>> members();

  /** Sends to every member. */
  void publish(M message);
}
