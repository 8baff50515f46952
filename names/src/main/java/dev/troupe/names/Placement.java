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

  /**
   * For a few busy processes whose ids are the numbers from 0 on. They are dealt out to the nodes
   * in turn, so no node gets two more than another. Any other id is placed {@link #BY_LOAD}.
   */
  Placement IN_TURN = Rule.IN_TURN;

  /** On the node of that name. */
  static Placement on(String node) {
    return new OnNode(node);
  }

  /** The placements that name no node, for use in a switch. */
  enum Rule implements Placement {
    /** See {@link Placement#NEAR_CALLER}. */
    NEAR_CALLER,
    /** See {@link Placement#BY_LOAD}. */
    BY_LOAD,
    /** See {@link Placement#IN_TURN}. */
    IN_TURN
  }

  /** See {@link #on}. */
  record OnNode(String node) implements Placement {}
}
