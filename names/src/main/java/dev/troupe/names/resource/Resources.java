package dev.troupe.names.resource;

import dev.troupe.names.KeepAlive;
import dev.troupe.names.KeepAliveOptions;
import dev.troupe.process.Behavior;
import dev.troupe.process.NodeId;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** How another module keeps {@linkplain Resource resources} with names. Thread-safe. */
public interface Resources {
  /**
   * Declares a kind of kept process, each name of which has a resource. The behaviour is made
   * inside the new process, from the resource of the hold that it runs under.
   */
  <M, R extends Resource> KeepAlive<M> keepAlive(
      String kind,
      Resource.Factory<R> resources,
      Function<R, ? extends Behavior<M>> behaviors,
      KeepAliveOptions options);

  /**
   * Finds the node that holds a name, and so has its resource. If none does, one is made to take
   * the name, but this starts no process that would not run otherwise. Those who ask are served at
   * a pace, and waiting through a partition costs nothing.
   *
   * @param likely the next owner of a move, which is asked first
   * @param isFirst whether a crowd waits for it, so that it goes ahead. Callers keep these few
   * @param mayGuess whether the word of one replica will do, which is seldom wrong and spares a
   *     question to the holder. It is for a caller that will ask the holder itself
   * @return a node that held the name a moment ago, or nothing if none was found in about a minute.
   *     It completes on the thread of the names' protocol, so its stages must be brief; and never
   *     if this node closes meanwhile. Complete it to give up the place in line.
   */
  CompletableFuture<Optional<NodeId>> locate(
      String kind, String id, @Nullable NodeId likely, boolean isFirst, boolean mayGuess);

  /** The same, in its turn and with no guess. */
  default CompletableFuture<Optional<NodeId>> locate(
      String kind, String id, @Nullable NodeId likely) {
    return locate(kind, id, likely, false, false);
  }

  /**
   * Whether no other node can hold the name of any resource here that has yet to be released. It
   * may say no for a moment without cause, as while leases are being lost.
   */
  boolean holdsAllNames();

  /** Whether a member that is out of reach is known to have held no name a moment ago. */
  boolean hasLapsed(NodeId member);

  /**
   * Has a kept process started unless it runs or rests, also if this node has not declared its
   * kind. Such starts are paced like those of a recovery.
   *
   * @param name its kind, a slash and its id
   * @return whether it ran a moment ago, after about a minute at most
   */
  CompletableFuture<Boolean> wake(String name);

  /**
   * Whether kept processes may be waiting to be started again, as after the loss of a node or a
   * restart of the whole cluster. It knows only of its own shards, and of the starts on this node
   * that have taken over half a second.
   */
  boolean isReviving();

  /** Runs a brief task, on any thread, whenever {@link #isReviving} may have turned true. */
  void onReviving(Runnable task);

  /** Runs a brief task, on any thread, when a drain begins (true) or is called off (false). */
  void onDrain(Consumer<Boolean> task);
}
