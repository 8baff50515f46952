package dev.troupe.topics;

import dev.troupe.process.NodeId;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands for one {@linkplain EntityTopic#submit request to publish}. It travels in the entity's
 * message, and says where the receipt goes.
 *
 * @param after a position of the topic from before the first try with this key, if that was given
 * @param madeAt the nanoseconds on the steady clock of that node
 */
public record Ticket(
    NodeId node, long number, @Nullable Key key, @Nullable Position after, long madeAt) {
  /** Only the library makes tickets. */
  public Ticket {
    Objects.requireNonNull(node, "node");
  }
}
