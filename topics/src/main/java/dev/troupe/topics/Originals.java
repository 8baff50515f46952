package dev.troupe.topics;

import java.util.List;

/**
 * Tells an {@link Exporter} what has become of the messages of its batch. One that takes a while,
 * or sends a batch in parts, asks just before each part leaves. It then sends nothing that an
 * accepted {@linkplain Reviser change} has replaced or removed.
 *
 * @param <E> the type of the topics' messages
 */
public interface Originals<E> {
  /**
   * These events of the batch as they now stand, in their order. It may block, but reads only
   * topics that have changed.
   *
   * <p>A withdrawn message has become an empty notice, and cleared ones a {@link Event.Gap}. A
   * topic that this node has lost is left out from then on, since its next owner exports it.
   *
   * @throws TopicUnavailableException if a topic cannot be read. Let the export fail with it
   */
  List<Event<E>> current(List<? extends Event<E>> events);

  /**
   * The same for events that the exporter has kept from any earlier batch, since they are not
   * {@linkplain Exporter#whenSafe safe} yet. It reads them all again, and may be kept for good.
   */
  default Originals<E> ofEarlierBatches() {
    return this;
  }

  /** For events that cannot have changed. */
  static <E> Originals<E> unchanged() {
    return List::copyOf;
  }
}
