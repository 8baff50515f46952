package dev.troupe.process.runtime;

import org.jspecify.annotations.Nullable;

/**
 * Something that a process has set up elsewhere and that must end with it: a monitor, a timer or a
 * call. A process's ties form a list, guarded by its lock.
 */
abstract class Tie {
  @Nullable Tie previousTie;
  @Nullable Tie nextTie;

  Tie() {}

  /** The owner has died. */
  void cut() {}
}
