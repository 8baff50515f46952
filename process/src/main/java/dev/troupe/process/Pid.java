package dev.troupe.process;

/**
 * The address of one process, on any node. It may be sent in messages, compared and used as a key.
 * It never comes to mean another process. Only the runtime implements it.
 */
public interface Pid<M> extends Recipient<M> {
  /** The start of a node on which the process lives. */
  NodeId node();

  /** Tells the process from all others that {@link #node} has had or will have. */
  long number();
}
