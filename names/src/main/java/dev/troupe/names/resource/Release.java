package dev.troupe.names.resource;

import dev.troupe.process.NodeId;

/** Why a node holds a name no longer. */
public sealed interface Release {
  /**
   * A planned move. The next owner has been asked to take the name, but another node may win it.
   */
  record Moved(NodeId nextOwner) implements Release {}

  /** Neither a process nor the resource needs the name. */
  record Unused() implements Release {}

  /** The lease has run out, or the node is closing. */
  record Lost() implements Release {}
}
