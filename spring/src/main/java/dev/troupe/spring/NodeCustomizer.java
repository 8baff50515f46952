package dev.troupe.spring;

import dev.troupe.node.NodeBuilder;

/** A bean that changes the node's builder, after the application's properties have been read. */
@FunctionalInterface
public interface NodeCustomizer {
  /** Called once, before the node starts. */
  void customize(NodeBuilder builder);
}
