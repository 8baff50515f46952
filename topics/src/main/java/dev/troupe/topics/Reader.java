package dev.troupe.topics;

import dev.troupe.process.Context;
import dev.troupe.process.Reason;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * One process's positions in any number of topics of a kind. It turns the {@linkplain Update
 * updates} that a forwarder passes on into {@linkplain Event events}, and fetches what is missing
 * straight from each topic. Use it only inside that process's handlers.
 */
public interface Reader<E> {
  /**
   * Begins to read a topic, unless it does so already. Nothing happens until an update of that
   * topic comes; see {@link Feed#repeatHead}. From a position, the topic is live only with all that
   * was accepted before this call. From {@linkplain From#now now}, it begins where its feed stands.
   */
  void add(String topic, From from);

  /**
   * The same for a request that came earlier, by the node's {@link
   * dev.troupe.process.Processes#nanoTime clock}. Wherever the topic begins, it is live only with
   * all that was accepted before the request. Have the feed repeat its head: one on this node that
   * has begun or done so since the request vouches for that, which spares the reader a question to
   * the owner.
   */
  default void add(String topic, From from, long askedAt) {
    add(topic, from);
  }

  /**
   * Forgets a topic. Its updates are ignored from now on. If it was live and behind, the process
   * still gets the {@link Update.Delayed} that would have suspended it.
   *
   * @return the position that it had reached, if it had any
   */
  Optional<Position> remove(String topic);

  /**
   * Reads exactly these topics from now on, such as those of a stored set of memberships. Use this
   * or {@link #add} and {@link #remove}, not both.
   *
   * <p>A topic whose limit has changed was left and joined again. It goes on where it was, with a
   * gap if that is before the new limit.
   *
   * @param limits for each topic, the position up to which it is {@linkplain From#notBefore
   *     withheld}
   * @param start says where a new topic begins. It is given the limit, or a later position if the
   *     reader has lately read beyond that, since it learned of a leave late.
   * @param onRemoved is told each topic that is no longer read
   */
  void follow(
      Map<String, Position> limits,
      BiFunction<String, Position, From> start,
      Context.Callback<String> onRemoved)
      throws Exception;

  /** The position that it has reached in a topic, if it reads that topic and has one. */
  Optional<Position> reached(String topic);

  /** Whether the topic's last change of state was to {@link Event.Live}. */
  boolean isLive(String topic);

  /**
   * Whether the topic is live, or the reader is on its way there from a position and has no sign
   * that the topic is out of reach. It will then come to whatever is published from now on.
   */
  default boolean isInReach(String topic) {
    return isLive(topic);
  }

  /**
   * It will not be suspended when its node {@linkplain Lateness lapses}. This is for a process
   * whose clients are told of that from outside. Call it before the first topic is added.
   */
  default void ignoreLapses() {}

  /** Whether the topic has been added, and not removed since. */
  boolean contains(String topic);

  /** The topics that it reads, in no order. */
  List<String> topics();

  /** Takes an update, and gives {@code then} the events that follow from it, often exactly one. */
  void onUpdate(Update<E> update, Context.Callback<Event<E>> then) throws Exception;

  /** The forwarder has been lost. Each topic is suspended until the next forwarder speaks of it. */
  void suspendAll(Reason reason, Context.Callback<Event<E>> then) throws Exception;

  /**
   * The forwarder has moved or crashed, and its successor is expected in a moment. This tells
   * nobody, so call {@link #suspendBehind} when that moment is over.
   *
   * @return false if a live topic was behind already, so that its time is not to begin anew
   */
  boolean awaitForwarder();

  /** Suspends the topics that were live, and have not caught up since {@link #awaitForwarder}. */
  void suspendBehind(Reason reason, Context.Callback<Event<E>> then) throws Exception;
}
