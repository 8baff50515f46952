package dev.troupe.state.gateway;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.state.author.Author;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What shared state needs of a node's processes. Thread-safe. */
public interface ProcessPort {
  /** This node. */
  NodeId node();

  /** The pid with this address. */
  Pid<?> pid(NodeId node, long number);

  /** Tells {@code then}, which must be brief, of a death. Running the result takes that back. */
  Runnable watch(Pid<?> process, Consumer<Pid<?>> then);

  /** Starts a process that hands each of its messages to {@code handler}, and stops on a throw. */
  <M> Pid<M> spawn(Consumer<M> handler);

  /** Ends a process that {@link #spawn} started. */
  void stop(Pid<?> process);

  /** Sends one message to many. */
  <M> void sendAll(List<Pid<M>> receivers, M message);

  /**
   * Returns a {@link #sendAll} that any thread may use later, and that overtakes nothing which the
   * calling process or thread has sent so far.
   */
  default <M> BiConsumer<List<Pid<M>>, M> sendAllBehindCaller() {
    return this::sendAll;
  }

  /**
   * Holds the calling process back for a short while, until a send that is made on its behalf has
   * left. Any other caller goes on at once.
   */
  default void awaitSend(CompletableFuture<?> sent) {}

  /**
   * Makes a write on behalf of the calling thread, and tells {@code write} which entity that is
   * running, if any. As with a send, a process that has been killed is stopped here.
   */
  <T> T asCaller(Function<@Nullable Author, T> write);

  /** Runs the application's code, or other long work, off the protocol's thread. */
  void execute(Runnable task);
}
