package dev.troupe.process.supervision;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;

/**
 * Tells the owner of a {@link DynamicSupervisor} what becomes of its children, until the supervisor
 * begins to stop. It runs in the supervisor, so it must not block. If it throws, the supervisor
 * crashes, and its children with it.
 */
public interface ChildListener<K, M> {
  /** A child has started, or restarted. */
  default void onStarted(K key, Pid<M> pid) {}

  /** A child that had started was stopped, or ended in a way that needs no restart. */
  default void onEnded(K key, Reason reason) {}

  /** A child has died of {@code reason}, and will be restarted after its backoff. */
  default void onRestarting(K key, Reason reason) {}

  /** A child is past its own limit, and stays down. Its last failure was {@code reason}. */
  default void onGaveUp(K key, Reason reason) {}
}
