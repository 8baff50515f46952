package dev.troupe.topics.wire;

import dev.troupe.topics.Position;
import java.util.Set;

/** What one node asks another. Each may be answered with {@link Answer.Unknown}. */
public sealed interface Question {
  TopicName topic();

  /** Asks the previous owner for {@link Answer.Header}. */
  record Adopt(TopicName topic) implements Question {}

  /** Asks the previous owner for {@link Answer.Messages}, from this position backwards. */
  record Copy(TopicName topic, Position newest) implements Question {}

  /** Asks the owner for {@link Answer.Nodes}. */
  record ListNodes(TopicName topic) implements Question {}

  /** Asks any node for {@link Answer.Listed}, and whether it has certain subscribers. */
  record ListSubscribers(TopicName topic, int limit, Set<String> sought) implements Question {}
}
