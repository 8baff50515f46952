package dev.troupe.names.route;

import dev.troupe.process.NodeId;
import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What routes need to be told. Thread-safe, and nothing blocks. */
public interface Resolver {
  /**
   * Finds the holder to cache, in bounded time. {@code found} must run before the holder's recall
   * is passed to {@link Routes#recall}.
   */
  void resolve(String name, Consumer<Pid<?>> found, Consumer<Reason> failed);

  /** Asks one node whether a process of its own holds the name. */
  CompletableFuture<Boolean> isHeldOn(NodeId node, String name);

  /** Whether a process holds the name and takes messages, or that cannot be told. */
  CompletableFuture<Boolean> mayBeHeld(String name);

  /** Whether a process of this node holds, or is trying to get, a name that meets the condition. */
  boolean mayHold(Pid<?> local, Predicate<String> name);
}
