package dev.troupe.process;

import java.time.Duration;

/** Makes processes on this node. A link or monitor needs a process to spawn from. */
public interface Spawner {
  /** Spawns a process without waiting for it to start. */
  <T> Pid<T> spawn(Behavior<T> behavior, SpawnOptions options);

  /** Spawns a process on its own. */
  default <T> Pid<T> spawn(Behavior<T> behavior) {
    return spawn(behavior, SpawnOptions.DEFAULT);
  }

  /** Spawns a process and tells, without blocking, whether its start succeeds. */
  <T> Launch<T> launch(Behavior<T> behavior, SpawnOptions options);

  /**
   * Spawns a process and blocks until it has started. One that is too slow is killed.
   *
   * @throws CallFailedException once the process is gone, if it refused, threw or was too slow
   */
  <T> Pid<T> start(Behavior<T> behavior, SpawnOptions options, Duration timeout);
}
