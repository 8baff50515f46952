package dev.troupe.cluster.stream;

import dev.troupe.cluster.view.Address;
import java.util.function.Function;

/**
 * The world, as the stream protocol sees it: a clock, one thread and TCP. Every task and every call
 * of a {@link Connection.Listener} is a step of its own on that thread, never made from within a
 * call of this interface or of a {@link Connection}.
 */
public interface Network {
  /** A monotonic clock, which goes on during a pause. Any thread. */
  long nanoTime();

  /** Runs a task after those already waiting. Any thread. */
  void execute(Runnable task);

  /** The same, and it waits for no {@linkplain #readEvery round}. */
  default void executeAtOnce(Runnable task) {
    execute(task);
  }

  /** Whether a recovery could use any CPU that is saved. */
  default boolean isRecovering() {
    return false;
  }

  /** Whether the node's threads queue for its cores. */
  default boolean isShortOfCores() {
    return false;
  }

  /** Lets packets and tasks wait for the next multiple of so many nanoseconds, unless that is 0. */
  default void readEvery(long nanos) {}

  /** Runs a task after a delay. */
  void schedule(long delayNanos, Runnable task);

  /**
   * Starts to connect to each address that the host resolves to, which may be none. {@code dialing}
   * is called for each attempt as it starts, possibly before this returns.
   */
  void connect(Address address, Function<Connection, Connection.Listener> dialing);
}
