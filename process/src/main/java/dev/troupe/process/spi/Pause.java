package dev.troupe.process.spi;

import java.util.Objects;
import java.util.concurrent.CompletionStage;

/**
 * Work that a handler leaves for when it has returned, such as a save, and that its process then
 * waits for. It holds no thread meanwhile.
 *
 * <p>Invariant: between {@link #begin} and {@link #end} the process runs no handler and no stop
 * hook, and does not end by its own wish. Only a signal cuts the wait short. All three methods run
 * in a turn of that process.
 */
public abstract class Pause {
  /**
   * The handler has returned. This is an effect on others, so it must be brief.
   *
   * @return completes, on any thread, when the process may go on
   */
  public abstract CompletionStage<?> begin();

  /** The wait is over. Callbacks that this sets off run ahead of the mailbox. */
  public abstract void end();

  /** The handler has thrown, so nothing begins. */
  public abstract void cancel();

  /** Has the calling process take this pause after its running handler. It can take only one. */
  protected final void request() {
    Objects.requireNonNull(Caller.current()).request(this);
  }

  /** Takes it at once, by blocking, if the calling process has requested it. */
  protected final void takeNow() {
    if (Caller.current() instanceof Caller caller) {
      caller.takeNow(this);
    }
  }
}
