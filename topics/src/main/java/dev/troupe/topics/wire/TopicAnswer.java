package dev.troupe.topics.wire;

import dev.troupe.process.Bytes;
import dev.troupe.process.NodeId;
import dev.troupe.topics.Position;
import dev.troupe.topics.log.LogHeader;
import java.util.List;

/** The answer to a {@link TopicQuestion}. */
public sealed interface TopicAnswer {
  /** The other node does not know, is out of reach, or has not answered in time. */
  record Unknown() implements TopicAnswer {}

  /**
   * A sealed log's header.
   *
   * @param newestFirst its first {@link Messages} if those are small, and otherwise none
   * @param subscribing the nodes that were attached, or were still expected to attach
   */
  record Header(LogHeader header, List<Bytes> newestFirst, List<NodeId> subscribing)
      implements TopicAnswer {}

  record Messages(List<Bytes> newestFirst) implements TopicAnswer {}

  /**
   * Consecutive messages with their positions, and the flags of a {@link
   * dev.troupe.topics.History}. None and {@code more} means that those are withheld.
   */
  record Earlier(
      List<Position> positions, List<Bytes> messages, boolean more, boolean lost, boolean expired)
      implements TopicAnswer {
    public int bytes() {
      return messages.stream().mapToInt(Bytes::length).sum();
    }
  }

  /**
   * The nodes that are attached, or were until the owner lost them a moment ago.
   *
   * @param areAll false if others may have subscribers, and have not been able to attach
   */
  record Nodes(List<NodeId> nodes, boolean areAll) implements TopicAnswer {}

  /**
   * The subscribers on one node.
   *
   * @param found those of them that were sought
   * @param absent those that have just moved or crashed, and are not counted
   * @param overdue those that moved a little earlier, and should have arrived by now
   * @param settled see {@link TopicLinks#areSettled}
   */
  record Listed(
      int total,
      List<String> names,
      List<String> found,
      List<String> absent,
      List<String> overdue,
      boolean settled)
      implements TopicAnswer {
    public static Listed nobody(boolean settled) {
      return new Listed(0, List.of(), List.of(), List.of(), List.of(), settled);
    }
  }
}
