package dev.troupe.process.spi;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Something that a process holds for as long as it lives, such as a name. */
public interface Attachment {
  /**
   * Asked before the process handles anything, and before each of its effects on others.
   *
   * @return null to let it go on, or the reason to end it
   */
  default @Nullable Reason veto() {
    return null;
  }

  /** The cluster-wide name under which this lets the process get messages, if any. */
  default @Nullable String clusterName() {
    return null;
  }

  /**
   * Whether this keeps an {@link UnstartedProcess} waiting, whose mailbox may then be overdrawn.
   */
  default boolean awaitsStart() {
    return false;
  }

  /** Whether the process may stop for idleness only during an {@link IdleRequest}. */
  default boolean requestsStops() {
    return false;
  }

  /** What the process's sends must pass through just now, if anything. */
  default @Nullable SenderOutbox outbox() {
    return null;
  }

  /**
   * Runs on the process's thread when its idle timeout has passed.
   *
   * @return true to have {@code onIdle} wait for a request to stop, which must then follow
   */
  default boolean deferIdle() {
    return false;
  }

  /** It will handle no more messages, and its stop hook or its outbox may take a while. */
  default void onStopping() {}

  /** What the process dies of when it gets an exit signal that it does not trap. */
  default Reason deathBy(Reason signal) {
    return signal;
  }

  /**
   * Runs once: after the process has made its last send, and before anyone is told of its death.
   */
  void release(Pid<?> pid, Reason reason);

  /** Whether the process may run again elsewhere until its end has been stored. */
  default boolean confirmsEnds() {
    return false;
  }

  /**
   * Runs in place of {@link #release} if nobody will be told of the end before it is confirmed. An
   * attachment that {@link #confirmsEnds} must tell {@code isConfirmed}, from any thread.
   */
  default void retire(Pid<?> pid, Reason reason, Consumer<Boolean> isConfirmed) {
    release(pid, reason);
  }
}
