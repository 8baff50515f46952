package dev.troupe.topics;

import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Names;
import dev.troupe.process.Behavior;
import java.util.function.Function;

/** The cluster's topics, as seen from one node. */
public interface PubSub {
  /** This node's door for requests from outside, whether or not they lead to a topic. */
  AdmissionControl admission();

  /**
   * Declares a kind of topic to which anybody may publish, and offers this node as a place to keep
   * them. Call it once on each node that should use them.
   *
   * @param kind shares its space of names with the kinds of {@link Names#keepAlive}
   * @param type of the messages, which this registers with the node
   */
  <E> Topics<E> topics(String kind, Class<E> type);

  /**
   * Declares a kind of kept process, as {@link Names#keepAlive} does, and gives each of them a
   * topic to which only it publishes. Such a process is called an <i>entity</i> here.
   *
   * @param type of the published messages, which this registers with the node
   * @param factory makes the behaviour at every start and restart, inside the new process
   */
  <M, E> EntityTopics<M, E> entityTopics(
      String kind,
      Class<E> type,
      Function<Publisher<E>, ? extends Behavior<M>> factory,
      KeepAliveOptions options,
      Numbering numbering);

  /** The same, with offsets {@linkplain Numbering#FROM_ONE from one}. */
  default <M, E> EntityTopics<M, E> entityTopics(
      String kind,
      Class<E> type,
      Function<Publisher<E>, ? extends Behavior<M>> factory,
      KeepAliveOptions options) {
    return entityTopics(kind, type, factory, options, Numbering.FROM_ONE);
  }
}
