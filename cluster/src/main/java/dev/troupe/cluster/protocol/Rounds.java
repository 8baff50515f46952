package dev.troupe.cluster.protocol;

import java.time.Duration;
import java.util.Optional;

/**
 * Blocking work that comes in rounds, each with a result {@code T}. A host may run one round after
 * the other on the same thread, which spares each two changes of thread.
 *
 * @see Host#offloadRounds
 */
public interface Rounds<T> {
  /** How long to wait before the next round. Any thread may ask. */
  Duration pause();

  /** Whether there is something to do, after the pause. */
  boolean isDue();

  /** If not, the host may keep the thread for so long, or until {@link Host#wakeRounds}. */
  Duration patience();

  /** Runs a round, off the protocol's thread. It is empty if there is nothing to do. */
  Optional<T> run();

  /**
   * What cannot wait for {@link #onDone}, such as answers through a {@link Host.Replier}. It may
   * run on the round's thread, before or during that step, but never before the step is in line.
   */
  void onUrgent(T result);

  /**
   * Whether the step for this result, which is in line, is worth waking the protocol's thread. If
   * not, it runs whenever that next wakes.
   */
  boolean isAwaited(T result);

  /** A step for each result, in their order. */
  void onDone(T result);

  /** The last step, unless a round has failed. There may be more to do by now. */
  void onEnded();

  /** The last step otherwise. */
  void onFailed(Exception thrown);
}
