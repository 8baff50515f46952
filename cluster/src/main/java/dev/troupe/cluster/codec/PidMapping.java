package dev.troupe.cluster.codec;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;

/** How pids leave and enter a node. Both methods are called from any thread. */
@FunctionalInterface
public interface PidMapping {
  /** The pid with this address, whether or not its process is alive. */
  Pid<?> resolve(NodeId node, long number);

  /** A pid is being encoded, so its address may come back to {@link #resolve}. */
  default void export(Pid<?> pid) {}
}
