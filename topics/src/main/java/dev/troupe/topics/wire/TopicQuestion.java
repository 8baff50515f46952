package dev.troupe.topics.wire;

import dev.troupe.topics.Position;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one node asks another. Each may be answered with {@link TopicAnswer.Unknown}. */
public sealed interface TopicQuestion {
  TopicName topic();

  /** What a topic's next owner asks the previous one. Each topic has one open at most. */
  sealed interface OfAnHeir extends TopicQuestion {}

  /** Asks for {@link TopicAnswer.Header}. */
  record Adopt(TopicName topic) implements OfAnHeir {}

  /** Asks for {@link TopicAnswer.Messages}, from this position backwards. */
  record Copy(TopicName topic, Position newest) implements OfAnHeir {}

  /**
   * Asks the owner for {@link TopicAnswer.Earlier}; see {@link
   * dev.troupe.topics.Subscribable#history}.
   *
   * @param cut if there is one, the owner commits that all up to it has expired, and answers with
   *     an empty page. One of release 0.1.0 ignores that
   */
  record Earlier(
      TopicName topic,
      @Nullable Position before,
      int count,
      @Nullable Position limit,
      @Nullable Position cut)
      implements TopicQuestion {}

  /** Asks the owner for {@link TopicAnswer.Nodes}. */
  record ListNodes(TopicName topic) implements TopicQuestion {}

  /** Asks any node for {@link TopicAnswer.Listed}, and whether it has certain subscribers. */
  record ListSubscribers(TopicName topic, int limit, Set<String> sought) implements TopicQuestion {}
}
