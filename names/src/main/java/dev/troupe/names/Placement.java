package dev.troupe.names;

/**
 * Where a kept process first starts. If that node is out of reach, is draining or has not declared
 * the kind, another is chosen.
 */
public sealed interface Placement {
  /** On the node that first uses it. */
  Placement NEAR_CALLER = Rule.NEAR_CALLER;

  /** On a node that has few processes of the kind. */
  Placement BY_LOAD = Rule.BY_LOAD;

  /** On the node of that name. */
  static Placement on(String node) {
    return new OnNode(node);
  }

  /** The placements that name no node, for use in a switch. */
  enum Rule implements Placement {
    /** See {@link Placement#NEAR_CALLER}. */
    NEAR_CALLER,
    /** See {@link Placement#BY_LOAD}. */
    BY_LOAD
  }

  /** See {@link #on}. */
  record OnNode(String node) implements Placement {}
}
