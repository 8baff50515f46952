package dev.troupe.node;

import dev.troupe.cluster.Cluster;
import dev.troupe.log.Persistence;
import dev.troupe.names.Names;
import dev.troupe.node.picture.Portrait;
import dev.troupe.process.Processes;
import dev.troupe.process.supervision.DynamicSupervisor;
import dev.troupe.process.supervision.DynamicSupervisorSpec;
import dev.troupe.process.supervision.Supervisor;
import dev.troupe.process.supervision.SupervisorSpec;
import dev.troupe.state.State;
import dev.troupe.topics.PubSub;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.channel.IoEventLoopGroup;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A running node: its processes, and its part in a cluster's names and state. Thread-safe.
 *
 * {@snippet :
 * try (Node node = Node.fromFile(Path.of("troupe.properties")).messages(RoomMessage.class).start()) {
 *   node.awaitReady(Duration.ofMinutes(1));
 *   var rooms = node.keepAlive("room", id -> new Room());
 *   rooms.get("lobby").send(new Say("hello"));
 * }
 * }
 *
 * <p>A node <b>fails</b> when a root supervisor gives up, one of its protocols throws, or the
 * cluster has removed it. It then logs why and stops; see {@link NodeBuilder#onFailure}. A node
 * keeps the JVM alive until it is closed. On SIGTERM it drains and closes.
 */
public interface Node extends Processes, Names, Persistence, PubSub, AutoCloseable {
  /** Starts a node on its own, which opens no port and keeps nothing when it stops. */
  static Node start() {
    return builder().start();
  }

  /** A builder with no settings. */
  static NodeBuilder builder() {
    return new NodeBuilder();
  }

  /**
   * A builder with the settings of a properties file, overridden by the environment.
   *
   * @throws IllegalArgumentException if the file cannot be read, or a setting is unknown
   */
  static NodeBuilder fromFile(Path file) {
    return builder().file(file).environment();
  }

  /** The other nodes. */
  Cluster cluster();

  /**
   * The setting {@code cluster}, which each restore changes. It is empty for a node that runs
   * alone.
   */
  String clusterName();

  /** The cluster's shared state. */
  State state();

  /**
   * Starts the top of a supervision tree, and blocks until its children have started. If it gives
   * up, the node fails. When the node closes, trees stop in the reverse order of their starts.
   */
  Supervisor supervise(SupervisorSpec spec);

  /** Like {@link #supervise(SupervisorSpec)}, for many like children. */
  <K, M> DynamicSupervisor<K, M> supervise(DynamicSupervisorSpec<K, M> spec);

  /**
   * Whether the cluster has admitted this start of the node, it does its part as a replica, and it
   * has not stopped since. By then it is connected to every member that it can reach, and has
   * copied its share of the state from them. Only then may a rolling restart take down the next
   * node.
   *
   * <p>It does not say that the cluster is well. If all three homes of a key have restarted and
   * another node of its group is away, reads of that key fail though every node in reach is ready.
   * {@code bin/troupe status} then names the node that they wait for. After a restart of all, some
   * entities may likewise still wait for a slow node of their shard.
   */
  boolean isReady();

  /**
   * Blocks until {@link #isReady}. Local processes work before that; names and state do not.
   *
   * @return this node
   * @throws IllegalStateException saying what it is waiting for, if the time runs out or it stops
   */
  Node awaitReady(Duration timeout);

  /**
   * Tells operators what the application waits for before it can serve, such as a migration of its
   * data. While {@code obstacle} gives a text, {@code /ready} says no, and {@code bin/troupe
   * status} shows that this node "is waiting for" that text. {@link #isReady} does not change.
   *
   * @param obstacle it is called on any thread, and must not block
   */
  void reportWaitingFor(Supplier<Optional<String>> obstacle);

  /**
   * For an application that confirms a write from one store of the cluster, and moves it to another
   * later. The copies of a backup are taken at different times, and could miss it in both. So
   * {@code bin/troupe status} says that data is on its way home until it has been moved.
   *
   * @param settled completes once all that any node has confirmed before this call has been moved.
   *     It is called on the node that is asked, one call at a time, and must not block
   */
  default void beforeBackup(Supplier<? extends CompletableFuture<?>> settled) {
    throw new UnsupportedOperationException(getClass() + " does not implement beforeBackup");
  }

  /**
   * Founds a new cluster once so many nodes are in touch, every seed among them, and none of them
   * knows of one. If any does, this node joins that instead. Call it on one node, on an operator's
   * order, and not at every start: once all seeds had lost their disks, that would found a second
   * cluster. A cluster from {@link ClusterFolder#init} does not need it.
   *
   * @return completes once this node is a member, and fails if it stops first
   * @throws IllegalArgumentException if fewer than three of those nodes are seeds
   */
  CompletableFuture<Void> found(int nodes);

  /**
   * Prepares for a restart: hands its kept-alive processes to other nodes, and takes no new ones.
   * It keeps its seats and its data. Close it afterwards. It fails if some processes stay because
   * the members that host their kind have been out of reach for 30 s.
   */
  CompletableFuture<Void> drain();

  /**
   * Adds a task of the application's to every drain, such as sending its clients elsewhere. It is
   * begun at once, and must not block. Kept-alive processes are handed over meanwhile, and the
   * drain ends when both are done. {@link #isReady} stays true, since the node is still a replica,
   * so it is the task that must turn new clients away. It also runs when the node begins to
   * {@linkplain #isResting rest}.
   *
   * @param undo runs if a rest has ended or a {@link #leave} has failed, and no other drain stands,
   *     before {@code /ready} says yes again. It lets clients in again, and must not block. If it
   *     throws, the node goes on showing as leaving.
   */
  void onDrain(Supplier<? extends CompletableFuture<?>> task, Runnable undo);

  /**
   * The same, for a task that leaves nothing to undo, and so turns no client away for good. A rest
   * does not run it.
   */
  default void onDrain(Supplier<? extends CompletableFuture<?>> task) {
    onDrain(task, () -> {});
  }

  /**
   * Whether it has found its disk or link to be bad, and has drained for as long as that lasts. See
   * {@code docs/cluster.md}.
   */
  default boolean isResting() {
    return false;
  }

  /**
   * The part of this node's cores, from 0 to 1, that its host or other programs took in the last
   * second. Only a cluster of three or more on Linux measures it, and elsewhere it is 0.
   */
  default double deniedShareOfCores() {
    return 0;
  }

  /** The part that it could have had besides what it used. It is 1 where nothing is measured. */
  default double idleShareOfCores() {
    return 1;
  }

  /**
   * Drains, hands over its seats and data too, and leaves for good. Close it afterwards. It begins
   * once the cluster has agreed, and fails, having done nothing, if fewer than 3 nodes in reach
   * would stay, or if it cannot vouch for its disk after a crash, damage or {@link #declareDown}
   * while other nodes are away. Like the other orders, it also fails if the node stops first. So it
   * does if the node is removed meanwhile and cannot hand over. Keep its data folder unless this
   * has succeeded. If it fails and stays a member, its drain is taken back: it takes kept processes
   * again, undoes the tasks of {@link #onDrain(Supplier, Runnable)}, and is ready again.
   */
  CompletableFuture<Void> leave();

  /**
   * Declares that another node is gone for good, so that the cluster stops waiting for it. If it is
   * in fact running on the other side of a cut, or held the last copy of something, promises break.
   *
   * @return completes once it is out of the view; fails if it is no member, or is in reach
   */
  CompletableFuture<Void> declareDown(String name);

  /**
   * Passes on an operator's word that no other node of this name is running. A node that has
   * replaced another needs it if too few of the others are left to fence the old one off, and its
   * log then asks for it. If the old one is in fact running beyond a cut, promises break.
   */
  void confirmReplacement();

  /**
   * Passes on an operator's word that the shards with a loss on record may go on with what is left,
   * as {@code bin/troupe accept-loss} does. It covers the losses that this node has heard of.
   */
  void acceptLoss();

  /**
   * Netty event loops for your own NIO sockets, which this node's workers serve between turns. One
   * thread then reads a request and runs the process that it is for, and wakes no other. The caller
   * shuts them down.
   *
   * <p>A loop runs on one thread at a time, but not always the same, so ask {@code inEventLoop()}
   * and keep nothing in a thread-local. Its handlers must not block. As on Troupe's other threads,
   * a send from one is never held back. {@link #admission} refuses requests while these loops are
   * far behind.
   *
   * @param name what the threads are called that serve the loops while the workers cannot
   * @throws IllegalArgumentException unless {@code count} is positive
   */
  IoEventLoopGroup newEventLoops(String name, int count);

  /** The node's meters, for a registry of your own: {@code node.metrics().bindTo(registry)}. */
  MeterBinder metrics();

  /** Adds meters of your own to those, and so to the admin endpoint's {@code /metrics}. */
  void addMetrics(MeterBinder meters);

  /** This node as the live picture shows it. It completes within a second, and never fails. */
  CompletableFuture<Portrait> portrait();

  /** Completes once the node has stopped: with a {@link NodeFailedException} if it failed. */
  CompletableFuture<Void> whenStopped();

  /**
   * Stops the supervision trees, then everything else, and frees the port and the data folder. It
   * first gives a drain that has begun the rest of its minute, and so that of an exiting JVM.
   */
  @Override
  void close();
}
