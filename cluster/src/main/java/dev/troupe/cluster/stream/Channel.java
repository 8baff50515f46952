package dev.troupe.cluster.stream;

/** Which part of a node a frame is for. The ordinals are on the wire, so add only at the end. */
public enum Channel {
  /** Messages and signals between processes. */
  PROCESSES,
  /** Messages between the nodes' protocols. */
  PROTOCOLS,
  /** Messages between the owners of topics and their relays. */
  TOPICS,
  /** The connections of other nodes, and those of this node that lead through another. */
  DETOURS
}
