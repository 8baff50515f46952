package dev.troupe.names.keeping;

import dev.troupe.names.directory.Occupant;
import dev.troupe.names.lock.Hold;
import dev.troupe.names.resource.Resource;
import dev.troupe.process.NodeId;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.IdleRequest;
import dev.troupe.process.spi.StopRequest;
import dev.troupe.process.supervision.RestartBudget;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a kept process. Its death must be reported to {@link EntityHost#onDeath}. */
public interface EntityProcess extends Occupant {
  /** Makes the workers of one kind. */
  interface Factory {
    /** Makes a process that takes mail, also past its mailbox's limit, but does not run yet. */
    Unstarted prepare(String name);

    /** A worker has died, and another will take its place on this node. */
    default void onRestart(String name, Reason reason) {}
  }

  /** A worker that must be either started or evicted. */
  interface Unstarted {
    EntityProcess worker();

    /** Lets it run, and act for as long as {@code hold} is valid. */
    void start(Hold hold, @Nullable Resource resource);
  }

  /** What was sent by name to a worker that has been cut short. Use it once that is dead. */
  interface Estate {
    /** What it weighs in a mailbox, which is 0 if there is none. */
    long bytes();

    /**
     * Delivers it to a successor that has not started, from the oldest message on and as far as
     * {@code room} goes. {@code then} runs as a step of the protocol, once all is in that mailbox
     * or the stream to its node has ended.
     */
    void giveTo(NodeId node, long successor, long room, Runnable then);
  }

  /** The names that it has registered, or is asking for. */
  default List<String> registeredNames() {
    return List.of();
  }

  /** Whether it died of an invalid hold or with its node, and so should run elsewhere. */
  boolean wasDisplaced();

  /** Whether its node has begun to close, and so cannot restart it. */
  boolean isNodeClosing();

  /**
   * Whether its death was {@linkplain RestartBudget#isLoss the fault of another node}, or came of
   * the orderly end of a process that it was linked to.
   */
  boolean diedOfLoss(Reason reason);

  /**
   * Runs {@code then} as a step of the protocol, once all that has reached this node for it is in
   * its mailbox. That has no deadline, since a message's constructor may never return.
   */
  void afterArrivals(Runnable then);

  /** Whether its start hook has returned. */
  default boolean hasStarted() {
    return true;
  }

  /** Whether it is running its stop hook, and so can be offered to no sender any more. */
  default boolean isInStopHook() {
    return false;
  }

  /** Makes its coming death a loss to those linked to it, as a move is, whatever its reason. */
  default void blameTheMove() {}

  /** Has it stop itself once it has handled what is in its mailbox, whatever work that leaves. */
  void stopAfterBacklog(Reason reason);

  /** See {@link dev.troupe.process.spi.HostingEngine#cutShort}. */
  Estate cutShort(Reason reason);

  /** See {@link dev.troupe.process.spi.HostingEngine#roomInMailboxes}. */
  long roomOnItsNode();

  /** See {@link dev.troupe.process.spi.HostingEngine#workOf}. */
  int work();

  /** See {@link dev.troupe.process.spi.HostingEngine#handledBy}. */
  default int handled() {
    return 0;
  }

  /**
   * See {@link dev.troupe.process.spi.HostingEngine#stopWhenFinished}. {@code whenFinished} runs as
   * a step of the protocol.
   */
  StopRequest stopWhenFinished(Reason reason, Consumer<StopRequest> whenFinished);

  /**
   * See {@link dev.troupe.process.spi.HostingEngine#stopIfIdle}. {@code ifAlive} runs as a step of
   * the protocol.
   */
  IdleRequest stopIfIdle(@Nullable Reason ifUnused, Consumer<Optional<Reason>> ifAlive);

  /** How often in a row this has been asked with no activity in between, counting from 1. */
  int countIdleness();
}
