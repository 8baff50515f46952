package dev.troupe.topics;

import dev.troupe.names.KeepAlive;

/**
 * A kind of entity that accepts messages of type {@code M}, and publishes those of type {@code E}.
 */
public interface EntityTopics<M, E> extends TopicKind<E> {
  @Override
  EntityTopic<M, E> get(String id);

  /** The entities themselves. */
  KeepAlive<M> entities();
}
