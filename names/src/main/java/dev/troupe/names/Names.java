package dev.troupe.names;

import dev.troupe.process.Behavior;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** The cluster's names, as seen from one node. */
public interface Names {
  /** The most characters in a name, a kind or an id. */
  int MAX_LENGTH = 255;

  /**
   * The name {@code text}, for a process that accepts {@code type}. Nothing is registered yet.
   *
   * @throws IllegalArgumentException if the text is empty or longer than {@link #MAX_LENGTH}
   */
  <M> Name<M> name(String text, Class<M> type);

  /**
   * Declares a kind of process of which the cluster runs one per id, and offers this node as a
   * place to run them. Call it once on each node that should host or address them.
   *
   * @param kind has no slash
   * @param factory makes the behaviour for an id, at every start and restart, inside the new
   *     process. It cannot be a script, which could not be asked to move.
   * @throws IllegalStateException if this node has declared the kind already
   */
  <M> KeepAlive<M> keepAlive(
      String kind, Function<String, ? extends Behavior<M>> factory, KeepAliveOptions options);

  /** Declares a kind with the {@linkplain KeepAliveOptions#DEFAULT default options}. */
  default <M> KeepAlive<M> keepAlive(String kind, Function<String, ? extends Behavior<M>> factory) {
    return keepAlive(kind, factory, KeepAliveOptions.DEFAULT);
  }

  /**
   * Keeps one process running on one of the nodes that make this call, from now on, whether or not
   * anyone sends to it. It shares its space of names with the kinds.
   */
  <M> Kept<M> singleton(
      String name, Supplier<? extends Behavior<M>> factory, KeepAliveOptions options);

  /** A singleton with the {@linkplain KeepAliveOptions#DEFAULT default options}. */
  default <M> Kept<M> singleton(String name, Supplier<? extends Behavior<M>> factory) {
    return singleton(name, factory, KeepAliveOptions.DEFAULT);
  }

  /**
   * {@linkplain Kept#stop Stops} every kept process of a kind, or the singleton, that no node
   * declares any more. Until then the cluster waits to start them again, and calls no list of
   * subscribers complete. What they have saved stays, and the kind may be declared again later.
   *
   * @return fails with {@link NameUnavailableException} if some node still hosts the kind, or a
   *     member is out of reach. Some may have been stopped by then; it is safe to call it again
   */
  CompletableFuture<Void> retireKind(String kind);
}
