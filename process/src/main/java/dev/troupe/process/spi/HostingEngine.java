package dev.troupe.process.spi;

import dev.troupe.process.Behavior;
import dev.troupe.process.Pid;
import dev.troupe.process.Processes;
import dev.troupe.process.Reason;
import dev.troupe.process.SpawnOptions;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For those that give processes names, and start and stop them on their behalf. */
public interface HostingEngine extends MessagingEngine, Processes {
  /** Makes a process that holds an attachment from its birth, without running it. */
  <T> UnstartedProcess<T> prepare(
      Behavior<T> behavior, SpawnOptions options, Attachment attachment);

  /** Gives a local process an attachment. Returns false if the process is dead. */
  boolean attach(Pid<?> local, Attachment attachment);

  /** Takes an attachment back. If the process is dying, it may be released all the same. */
  void detach(Pid<?> local, Attachment attachment);

  /** What a local process holds now. */
  List<Attachment> attachmentsOf(Pid<?> local);

  /** Whether a local process gets messages under this cluster-wide name. */
  boolean holds(Pid<?> local, String name);

  /** Until this is called, all that other nodes entrust to this one is returned. */
  void setPorter(Porter porter);

  /** Ends a local process at once. */
  void evict(Pid<?> local, Reason reason);

  /** Has a local process stop itself once it has handled what is in its mailbox now. */
  void stopAfterBacklog(Pid<?> local, Reason reason);

  /**
   * The same, but it also stops at the first message that was sent to it by name. No more of those
   * may be on their way.
   *
   * @return once the process is dead, for whatever reason, the messages by name that it has left
   */
  Supplier<List<UnhandledMessage>> cutShort(Pid<?> local, Reason reason);

  /**
   * A request that a local process stop once it has handled what is in its mailbox, also what it
   * postpones, and has run all its callbacks.
   *
   * @param whenFinished runs once on the process's thread: when it acts on the request or, after a
   *     withdrawal, when it has no work at all
   */
  StopRequest stopWhenFinished(Pid<?> local, Reason reason, Consumer<StopRequest> whenFinished);

  /**
   * A request that a local process run its {@linkplain Attachment#deferIdle deferred} {@code
   * onIdle}, if that is still due.
   *
   * @param ifUnused if not null, it stops for this reason unless it has work, or has had any since
   *     this call
   * @param ifAlive runs on the process's thread if it acts on the request but does not stop. It is
   *     given a reason if {@code onIdle} asked for a stop that would have dropped work.
   */
  IdleRequest stopIfIdle(
      Pid<?> local, @Nullable Reason ifUnused, Consumer<Optional<Reason>> ifAlive);

  /** How many messages and callbacks a local process has yet to handle. It may be stale. */
  int workOf(Pid<?> local);

  /** How many it has handled, as an unsigned number that wraps around. It may be stale. */
  int handledBy(Pid<?> local);

  /** How much more all mailboxes together can take before any process has to end for it. */
  long roomInMailboxes();

  /** The weight of the messages that wait in all outboxes of this node. */
  long outboxBytes();

  /** The node is about to stop its processes, so from now on any end may be due to that. */
  void beginClosing();

  /** Whether that has begun. */
  boolean isClosing();

  /** Where supervisors note their restarts. */
  RestartTally restarts();
}
