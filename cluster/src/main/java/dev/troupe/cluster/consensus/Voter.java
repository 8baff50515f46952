package dev.troupe.cluster.consensus;

import dev.troupe.process.NodeId;
import io.microraft.RaftEndpoint;

/** One start of a node, as MicroRaft knows it. */
record Voter(NodeId node) implements RaftEndpoint {
  @Override
  public Object getId() {
    return node;
  }
}
