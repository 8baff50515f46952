package dev.troupe.topics.wire;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.topics.log.LogHeader;
import java.util.List;

/** The answer to a {@link Question}. */
public sealed interface Answer {
  /** The other node does not know, is out of reach, or has not answered in time. */
  record Unknown() implements Answer {}

  /** A sealed log's header, and its first {@link Messages}. Those are all that most topics have. */
  record Header(LogHeader header, List<Bytes> newestFirst) implements Answer {}

  record Messages(List<Bytes> newestFirst) implements Answer {}

  /** The nodes that are attached. */
  record Nodes(List<NodeId> nodes) implements Answer {}

  /**
   * The subscribers on one node.
   *
   * @param found those of them that were sought
   * @param absent those that have just moved or crashed, and are not counted
   */
  record Listed(int total, List<String> names, List<String> found, List<String> absent)
      implements Answer {
    public static final Listed NOBODY = new Listed(0, List.of(), List.of(), List.of());
  }
}
