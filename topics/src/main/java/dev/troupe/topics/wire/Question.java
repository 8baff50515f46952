package dev.troupe.topics.wire;

import dev.troupe.topics.Position;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one node asks another. Each may be answered with {@link Answer.Unknown}. */
public sealed interface Question {
  TopicName topic();

  /** What a topic's next owner asks the previous one. Each topic has one open at most. */
  sealed interface OfAnHeir extends Question {}

  /** Asks for {@link Answer.Header}. */
  record Adopt(TopicName topic) implements OfAnHeir {}

  /** Asks for {@link Answer.Messages}, from this position backwards. */
  record Copy(TopicName topic, Position newest) implements OfAnHeir {}

  /**
   * Asks the owner for {@link Answer.Earlier}; see {@link dev.troupe.topics.Subscribable#history}.
   */
  record Earlier(TopicName topic, @Nullable Position before, int count, @Nullable Position limit)
      implements Question {}

  /** Asks the owner for {@link Answer.Nodes}. */
  record ListNodes(TopicName topic) implements Question {}

  /** Asks any node for {@link Answer.Listed}, and whether it has certain subscribers. */
  record ListSubscribers(TopicName topic, int limit, Set<String> sought) implements Question {}
}
