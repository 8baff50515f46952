package dev.troupe.topics;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Copies the messages of a kind of durable topic elsewhere; see {@link TopicKind#export}.
 *
 * <p>A call that has not returned for 30 s is reported by {@code bin/troupe status}. If other
 * topics wait for it, it is interrupted as in a killed process, and counts as failed. That ends a
 * wait for a socket too, and closes the socket. The next try has twice the time, and so has any
 * call after a slow one. No call begins before the last has returned, so do not ignore the
 * interrupt. Messages cease to be kept for the export a minute after the last node with an exporter
 * has restarted without one.
 */
@FunctionalInterface
public interface Exporter<E> {
  /**
   * Stores a batch, and returns once it is safe. It may block. If it throws, it gets the same
   * messages again in smaller batches, so a message that it refuses holds up only its own topic. A
   * node makes one call at a time, but calls on different nodes may overlap, even for one topic. So
   * an old form of a message may come after its notice, and must not undo that.
   *
   * @param events of any number of topics, and in order for each. They are {@link Event.Published},
   *     or an {@link Event.Gap} for messages that were deleted before the kind had an exporter. At
   *     a message that its node cannot decode, a topic waits for a node that can.
   */
  void export(List<Event<E>> events) throws Exception;

  /**
   * The same, and the one that the node calls. The events stand as they are when it begins.
   * Override it if they may leave later than that.
   */
  default void export(List<Event<E>> events, Originals<E> originals) throws Exception {
    export(events);
  }

  /**
   * Takes messages that an operator has asked for with {@code bin/troupe export}. Override it if a
   * part of the export must not be repeated, such as a notification. These batches have no gaps,
   * and come between the others, so a topic's old messages can follow its new ones.
   */
  default void exportAgain(List<Event<E>> events) throws Exception {
    export(events);
  }

  /** The same, and the one that the node calls; see {@link #export(List, Originals)}. */
  default void exportAgain(List<Event<E>> events, Originals<E> originals) throws Exception {
    exportAgain(events);
  }

  /**
   * For an exporter that returns before all is safe, so that later messages need not wait. It is
   * asked after each batch, for each topic in that.
   *
   * @return completes once all that it has been given of the topic is safe, and must not fail.
   *     Until then those messages are kept, and the topic's next owner exports them again
   */
  default CompletableFuture<?> whenSafe(String topic) {
    return CompletableFuture.completedFuture(topic);
  }
}
