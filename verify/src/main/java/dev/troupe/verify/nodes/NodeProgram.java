package dev.troupe.verify.nodes;

import dev.troupe.node.Node;
import dev.troupe.node.NodeBuilder;

/** What runs in each JVM of a {@link RealCluster}. It needs a constructor without arguments. */
public interface NodeProgram {
  /** Registers message types, or changes settings, before the node starts. */
  default void configure(NodeBuilder builder) {}

  /** Runs when the node has started, which is before it is ready, and defines its commands. */
  void start(Node node, Console console);
}
