package dev.troupe.state.gateway;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.state.author.Author;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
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
   * Sends one message to many that are not known yet, in order with all else that the caller sends.
   * The result is their number.
   *
   * @param isOutOfReach whether nobody could tell the receivers now, so that it holds no sender
   *     back
   * @param unsent makes the failure for a message that its sender's end has dropped
   */
  default <M> CompletableFuture<Integer> sendAllLater(
      CompletableFuture<List<Pid<M>>> receivers,
      M message,
      boolean isOutOfReach,
      Supplier<? extends RuntimeException> unsent) {
    return receivers.thenApply(
        all -> {
          sendAll(all, message);
          return all.size();
        });
  }

  /**
   * Makes a write on behalf of the calling thread, and tells {@code write} which entity that is
   * running, if any. As with a send, a process that has been killed is stopped here.
   */
  <T> T asCaller(Function<@Nullable Author, T> write);

  /** Runs the application's code, or other long work, off the protocol's thread. */
  void execute(Runnable task);
}
