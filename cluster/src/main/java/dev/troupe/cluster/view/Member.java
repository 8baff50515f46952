package dev.troupe.cluster.view;

import dev.troupe.process.NodeId;

/** One start of a node, where to reach it, and the zone whose nodes may fail together. */
public record Member(NodeId id, Address address, String zone) {
  /** The name, which outlives restarts. */
  public String name() {
    return id.name();
  }
}
