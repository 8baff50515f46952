package dev.troupe.cluster;

import dev.troupe.cluster.view.Member;
import dev.troupe.cluster.view.View;
import dev.troupe.process.Behavior;
import dev.troupe.process.CallFailedException;
import dev.troupe.process.Context;
import dev.troupe.process.Monitor;
import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The cluster, from one of its nodes. Thread-safe. */
public interface Cluster {
  /** This node. */
  Member self();

  /** Who the cluster has agreed are its members, reachable or not. Empty until this node joins. */
  Optional<View> view();

  /** The other nodes that are within reach now, by name. */
  List<Member> reachable();

  /**
   * Whether more is being sent to that node than the way there carries, or than the node decodes.
   * It is false of this node, and of one that is out of reach. It never blocks.
   *
   * <p>This is for a crowd of senders, such as a topic's forwarders, of which none sends enough to
   * be held back. They should leave out what they can.
   */
  boolean isCongested(NodeId node);

  /**
   * Lets messages of these types, and of all types that they name, leave and enter this node.
   *
   * @throws IllegalArgumentException if a type can never be encoded
   */
  void register(Class<?>... messageTypes);

  /**
   * Tells a local process of every node that comes or goes, beginning with an {@link NodeEvent.Up}
   * for each that is within reach. This ends with the process, or when cancelled; events already in
   * the mailbox then stay.
   *
   * @param asMessage wraps an event. It runs as part of the subscriber, when that takes the event.
   */
  <M> Monitor subscribe(Pid<M> subscriber, Function<NodeEvent, ? extends M> asMessage);

  /**
   * Tells {@code listener}, on a worker, of each node that falls silent for 1.5 s just when it is
   * losing some third node. It is still within reach, and no monitor has fired.
   *
   * <p>This is for processes that hear of faults at second hand, such as a topic's reader through
   * its forwarder. If they take an overdue node's processes as lost, they learn of any fault within
   * 5 s, even if a second one follows just before the news would have been passed on.
   */
  void onOverdue(Consumer<NodeId> listener);

  /**
   * Lets any node start processes here.
   *
   * @throws IllegalStateException if the factory's name is taken
   */
  <A, M> void define(Factory<A, M> factory, Function<A, ? extends Behavior<M>> make);

  /**
   * Starts a process on the node of this name, which may be this one, and blocks until its {@link
   * Behavior#onStart} has returned. One that is too slow is killed.
   *
   * @throws CallFailedException if the node lacks the factory, or the process refused, threw or was
   *     too slow. After {@link Reason#NO_CONNECTION} it may be running: link it to rule that out.
   */
  <A, M> Pid<M> start(String node, Factory<A, M> factory, A argument, Duration timeout);

  /**
   * Like {@link #start(String, Factory, Object, Duration)}, from a process and with a link, a
   * monitor or a mailbox limit, all in place before the new process runs. A failed start throws
   * instead of signalling; but losing the node meanwhile ends a linked caller that traps no exits.
   *
   * <p>To supervise a process on another node:
   *
   * {@snippet :
   * ChildSpec.of("indexer", self -> cluster.start(self, "n2", INDEXER, "en", LINKED, timeout));
   * }
   */
  <A, M> Pid<M> start(
      Context<?> self,
      String node,
      Factory<A, M> factory,
      A argument,
      SpawnOptions options,
      Duration timeout);

  /** Like {@link #start(String, Factory, Object, Duration)}, without blocking. */
  <A, M> CompletableFuture<Pid<M>> launch(
      String node, Factory<A, M> factory, A argument, Duration timeout);
}
