package dev.troupe.topics;

import java.util.List;

/**
 * A behaviour that passes updates to a {@link Reader} may be this too. Once its process has been
 * {@linkplain Feed#lend lent}, most messages then skip {@code onMessage}.
 *
 * <p>All three methods run as handlers of that process, so they may block or throw like any other.
 */
public interface Sink<E> {
  /** The reader to which {@code onMessage} passes updates. It must not change. */
  Reader<E> reader();

  /**
   * Takes the next message of a {@linkplain Reader#isLive live} topic, which the reader has checked
   * and counted. Do what the callback of {@link Reader#onUpdate} does: any message may come either
   * way.
   */
  void onPublished(Event.Published<E> published) throws Exception;

  /**
   * The objects that {@link #onPublished} will read, apart from this one. The first three are
   * brought into the processor's cache together with those of the topic's other readers. It is only
   * a hint, and is seldom asked for.
   */
  default List<?> readAhead() {
    return List.of();
  }
}
