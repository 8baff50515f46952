package dev.troupe.cluster.codec;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;

/** How pids enter a node. It is called from any thread. */
@FunctionalInterface
public interface PidMapping {
  /** The pid with this address, whether or not its process is alive. */
  Pid<?> resolve(NodeId node, long number);

  /** The same for the pid that takes the reply to a call of the process {@code caller}. */
  default Pid<?> resolveReply(NodeId node, long number, long caller) {
    return resolve(node, number);
  }
}
