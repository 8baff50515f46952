package dev.troupe.process.runtime;

import dev.troupe.process.Pid;
import dev.troupe.process.Reason;
import dev.troupe.process.spi.AnyPid;
import dev.troupe.process.spi.Watch;
import org.jspecify.annotations.Nullable;

/**
 * Something that a process has set up elsewhere and that must end with it: a monitor, a timer or a
 * call. A process's ties form a list, guarded by its lock. It is a {@link Watch}, so that a monitor
 * is one object.
 */
abstract class Tie extends Watch {
  @Nullable Tie previousTie;
  @Nullable Tie nextTie;

  Tie() {}

  /** A tie that watches nobody, such as a timer, is never fired. */
  @Override
  public void fire(Pid<?> pid, Reason reason) {}

  /** The process that this watches, if there is one and it is known. */
  @Nullable AnyPid<?> watched() {
    return null;
  }

  /** The owner has died. */
  void cut() {}
}
