package dev.troupe.topics;

import dev.troupe.log.Saved;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.names.Names;
import dev.troupe.process.Behavior;
import java.util.function.BiFunction;
import java.util.function.Function;

/** The cluster's topics, as seen from one node. */
public interface PubSub {
  /** This node's door for requests from outside, whether or not they lead to a topic. */
  AdmissionControl admission();

  /** How far this node is behind with its subscribers. */
  default Lateness lateness() {
    throw new UnsupportedOperationException(getClass() + " does not implement lateness");
  }

  /**
   * Declares a kind of topic to which anybody may publish, and offers this node as a place to keep
   * them. Call it once on each node that should use them.
   *
   * @param kind shares its space of names with the kinds of {@link Names#keepAlive}
   * @param type of the messages, which this registers with the node
   */
  <E> Topics<E> topics(String kind, Class<E> type);

  /**
   * The same, but a message is published only if its topic's gatekeeper does that. Nodes that have
   * declared the kind without gatekeepers work beside this one, and let all pass.
   */
  default <E> Topics<E> topics(String kind, Class<E> type, Gatekeeper.Factory<E> gatekeepers) {
    throw new UnsupportedOperationException(getClass() + " does not implement gatekeepers");
  }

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

  /**
   * Like {@link #topics}, but a message is accepted and delivered only once it is on disk.
   * Positions and keys outlive the owner's node, and a restart of all.
   */
  <E> Topics<E> durableTopics(String kind, Class<E> type, Durability durability);

  /** Like {@link #entityTopics}, with topics that are durable in the same way. */
  <M, E> EntityTopics<M, E> durableTopics(
      String kind,
      Class<E> type,
      Function<Publisher<E>, ? extends Behavior<M>> factory,
      KeepAliveOptions options,
      Durability durability);

  /**
   * The same for entities that have a {@linkplain Saved saved state} too. What one handler saves
   * and publishes is written together when it returns, and not at all if it throws.
   *
   * @param initial the state of an id that has saved none
   */
  <M, E, S> EntityTopics<M, E> durableTopics(
      String kind,
      Class<E> type,
      Class<S> stateType,
      S initial,
      BiFunction<Saved<S>, Publisher<E>, ? extends Behavior<M>> factory,
      KeepAliveOptions options,
      Durability durability);
}
