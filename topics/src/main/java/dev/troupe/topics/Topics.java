package dev.troupe.topics;

/** A kind of topic to which anybody may publish. */
public interface Topics<E> extends TopicKind<E> {
  @Override
  Topic<E> get(String id);
}
